# A burst after cheap records costs a rollback instead of backpressure

**Found by** a model's comparison of the documents with the brief. **Open** for one restart per burst; [the series of restarts](bug-history-6-series-of-rollbacks.md) is fixed, and
[timers](bug-api-2-timers-of-slow-key.md) and [chained operators](bug-history-2-timers-bypass-chained-credit.md) now wait for their consumers.

**Why the rollback stays.** This is an argument from the design; none of the options was built.

1. 10,000 reads in flight per task need 10,000 admitted records that have not run.
2. The cost of a record is unknown until it runs, so all of them may be expensive: 1,000 s of calls for one key, or 160 GB of writes.
3. A checkpoint holds exactly the effect of the input up to its offsets, and the sources have passed these records.

So either the next checkpoint waits for all of them, or they are taken back. Cheap records behind them have already changed state and emitted output, and taking those back is the rollback.

| Option | Verdict |
|---|---|
| Wait for a slow key | No restart, but no output of any key for minutes, instead of for about 2 s. `SlowKeyScenarioTest` requires a checkpoint every 4 s. |
| Stage an epoch's writes before it has drained | Saves the heap, but not the checkpoint's time. It needs segments in parts, and reads of uncommitted entries from storage. |
| Store unfinished records in the checkpoint | An export would no longer equal the input up to its offsets. |
| Take back only the expensive key's partitions | A key's state mixes the records of all partitions. |

So the simulation still accepts `OverloadException` as the cause of a restart.

**Test.** `BackpressureScenarioTest.failsToAvoidRollbackIfSlowKeyFollowsCheapRecords` is the expected failure.

## Open observations

- 2,000 source records that each make a chained operator write 400 KB ended a worker with a heap of 512 MiB with `OutOfMemoryError` in one of four runs, on overloaded cores, within about 6 s of the burst.
  Its log was not kept, so it is unknown whether that preceded the rollback. Two unchecked leads: the detector ends only its own task at once, and the budget does not count the copies that splitting and staging an epoch make.
- A burst of external calls on many keys has no detector. After cheap records, a checkpoint waits until the concurrency limit has passed all of them. This is from the code.
