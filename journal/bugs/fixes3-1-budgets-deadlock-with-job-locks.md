# fixes3-1: two memory budgets deadlocked with a job's own lock

**Found by** a model that [tested this round's fixes](../checks/fixes3.md), with `tests/repro/core/large_records_under_shared_lock.py`. e04dc1e6 ([flow-9](flow-9-unbounded-output-buffer.md)) and 2682933d caused it.

**Symptom.** A `flatMap` with dead letters emitted 10 MB in `forEach` of a static `synchronizedMap`, which its successor reads. With 16 tasks on four threads, the job was stuck at its first records until the script ended, 90 s later.
A read lock had the same effect, as had 140,000 point reads under the monitor. Release 0.4.0 passes all three cases.

**Cause.** `OutputBufferBudget` and `PointReadBudget` block a thread inside `emit` or `read`, until another thread has finished its record. Their invariants covered only the engine's waits, but the blocked function can hold a lock that the other thread needs.

**Fix.** Each 10 ms, the blocked thread follows the owners of the locks that the awaited thread waits for (`DeadlockDetector`). If it finds itself, it continues beyond the budget.
It also continues after one wait of 1 s that has neither a timeout nor a known owner, as for a read lock.

**Rejected.** A plain timeout: a slow function would lift the bound, and each contended record would wait for it.

**Wrong guess.** That the traversal of emitted objects could meet a shared collection that another task changes. The buffer holds copies.

**Tests.** `OutputBufferTest.doesNotBlockThreadWhoseLockHolderNeeds` and `PointReadBudgetTest.unblocksThreadWhoseLockLargestHolderNeeds` timed out before. The script's three cases failed before and pass now.

**Cost.** Threads that continue are bounded only per record, as in 0.4.0. That includes those beside a function that waits over 1 s in `Future.get()`. A conflict on a read lock costs 1 s.
A function that polls a lock for ever with `tryLock` is not detected.
