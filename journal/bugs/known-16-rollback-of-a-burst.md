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

## Second attempt

The cause that this shares with [known-39](known-39-several-large-records.md) and [record-2](record-2-token-throttles-job.md) is that cheap records raise the limit. So the limit of each task was capped, whatever it had measured.
In simulated time, with two workers and four partitions:

| Cap in records | 20,000 cheap records | Restarts for 200 records of a slow key | Restarts for large records in each partition | Lag after 20 s with one large record per second |
|---|---|---|---|---|
| None | 49 ms | 1 | 4 | 2,955 |
| 64 | 251 ms | 1 | 4 | 2,955 |
| 8 | 1,650 ms | 0 | 4 | 2,559 |
| 1 | 11,700 ms | 0 | 4 | 0, after one restart |

The cap that saves a slow key's restart makes cheap records 34 times slower. No cap saves those of large records, because their writes stay until the checkpoint after the record has finished. It was not kept.
What needs no checkpoint can wait instead: [large point reads](trace-2-several-windows-end-worker.md) now do. Large writes would have to be staged before their epoch has drained, which was not built.

A burst of external calls on many keys [is rolled back too](broadcast-7-silent-service-stops-output.md).

## Why backpressure alone cannot work

This covers known-16, known-39 and record-2. Assume that a checkpoint holds exactly the input up to its offsets, that a record's cost is unknown until it has run, and that a job may apply record n + k of a partition before record n has finished.
The last is what lets many keys wait for storage at once.

1. Take two inputs that are equal except in the cost of records n to n + k - 1, which belong to one key. The job cannot distinguish them before it has run record n, so it applies record n + k in both.
2. Unless that is undone, each later checkpoint includes record n + k, and so all k records before it.
3. The next checkpoint thus takes k times the cost of one record, in time and in uncommitted bytes. Pausing the sources changes neither.

So a bound on a checkpoint needs a small k, an undo, or checkpoints with unfinished records. The second attempt measured the first, the rollback is the second, and the third gives up exact offsets, as [elastic checkpoints](known4-16-lookup-lacks-logged-records.md) do.
Staging writes early would bound the worker's heap, but not the checkpoint's time or the 256 MiB of a key group's segment. This does not show that the undo must restart all tasks, or that the token is the fastest way to approach the next large record.
