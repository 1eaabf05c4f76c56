# adoption-4: a running backfill brought an erased card back

**Found by** a model that took a job through its life cycle (`backfill_restores_erased_card.py`). After exit code 0, a lookup returned 56 to 58 of the card's 82 payments.

**Cause.** The erasure did not count a backfill's unread input as a holder of the key.

**Fix.** `UnfinishedBackfills` finds the backfills that reach the operator or a `--map`. The erasure first waits for them. It exits with 1 and names one that outlasts `--timeout`, is suspended or has no worker, begins during the command, or runs under `--no-wait`; the keys are deleted all the same.
It also names a savepoint with such a backfill, which a restore would continue.

**Rejected.** A filter of erased keys in the workers. It would keep a hash of each key in the state, and cannot see the map keys that a function derives from a record.

**Tests.** `UnfinishedBackfillsTest`, `RandomErasureIT`.

**Cost.** The keys stay in the job during the wait. Savepoints from the time of a backfill must be deleted before an erasure exits with 0. A backfill that begins after the erasure reads the keys' input again, as a restore does.
