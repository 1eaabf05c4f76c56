# A burst after cheap records costs a rollback instead of backpressure

**Found by** a model's comparison of the documents with the brief. **Open** for one restart per burst; [the series of restarts](history-6-series-of-rollbacks.md) is fixed, and
[timers](api-2-timers-of-slow-key.md) and [chained operators](history-2-timers-bypass-chained-credit.md) now wait for their consumers.

**Why the rollback stays.**

1. 10,000 reads in flight per task need 10,000 admitted records that have not run.
2. The cost of a record is unknown until it runs, so all of them may be expensive: 1,000 s of calls for one key, or 160 GB of writes.
3. A checkpoint holds exactly the effect of the input up to its offsets, and the sources have passed these records.

So either the next checkpoint waits for all of them, or they are taken back. Cheap records behind them have already changed state and emitted output, and taking those back is the rollback.

| Option | Verdict |
|---|---|
| Wait for a slow key | No restart, but no output of any key for minutes, instead of for about 2 s. `SlowKeyScenarioTest` requires a checkpoint every 4 s. |
| Stage an epoch's writes before it has drained | Saves the heap, but not the checkpoint's time. It needs segments in parts, and reads of uncommitted entries from storage. |
| Store unfinished records in the checkpoint | An export would no longer equal the input up to its offsets. |
| A growing limit per key at the source | Input that is sorted by key would pause at each new key. It also misses a hot key that turns slow. |
| Take back only the expensive key's partitions | A key's state mixes the records of all partitions. |

**Failed attempt.** Both rollbacks were removed, so that a burst drained with its source paused and its checkpoint delayed. The other options were not built. In simulated time:

| Burst | With the rollback | Without |
|---|---|---|
| 5% of a backlog on one key with calls of 200 ms, after 40,000 cheap records | A checkpoint at least every 4 s | No checkpoint, and so no output of any key, for 154 s with one worker and 272 s with two |
| 160 large values after 5,000 cheap records | Under twice the worker's budget in the cache | 6.5 times the budget, which is more than the heap. That is the whole burst, so there is no bound. |

No restart occurred, but both results are worse than one. [Timers](flow-1-timers-of-many-keys.md) no longer count toward the rollback of a slow key.

**Test.** `BackpressureScenarioTest.failsToAvoidRollbackIfSlowKeyFollowsCheapRecords` is the expected failure.

A burst of external calls on many keys [is rolled back too](broadcast-7-silent-service-stops-output.md).
