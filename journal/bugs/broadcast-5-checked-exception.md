# broadcast-5: a checked exception of a rule's format ended all workers

**Found by** a model that tested broadcast state in 0.4.0 (`format_checked_exception_ends_workers.py`). An undeclared `IOException` or a `StackOverflowError` ended each worker at each start.

**Cause.** Only `RuntimeException` was caught, also in `SerdeFormat`.

**Fix.** Any `Throwable` makes the record invalid, and a serde's checked exception reaches its predicate. `OutOfMemoryError` and `LinkageError` still end the worker, since other workers may apply the record. Near the limit of the stack, workers can disagree about an overflow.

**Tests.** `KafkaBroadcastSourceTest.ignoresRecordForCheckedExceptionOrStackOverflow`.

**Cost.** None.
