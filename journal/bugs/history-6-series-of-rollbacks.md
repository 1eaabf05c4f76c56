# One burst cost a series of restarts

**Found by** a model's independent test with recorded histories: 4 restarts for 600 records of a slow key, and up to 5 for large reads.

**Cause.** Marks cover only the records that the failed attempt had run or queued. Behind the last mark, cheap records doubled the limit again, and the next part of the burst, often in another partition, caused the next rollback.

**Fix.** A rollback also gives the overloaded flow a `ReplayLimit` on that worker. It starts at a safe number of records. 32 cheap records per task raise it by one, and an expensive record takes that back. It ends after 300
epochs without an expensive record, or when it has risen by 8,192. While it exists, neither a slow key nor values that were read and released cause a rollback.

| Option | Verdict |
|---|---|
| Keep the minimum until each partition has passed what the failed attempt had read | The burst may continue beyond that, and the cheap records of that range take 13 to 28 s (`flow-control.md`). |
| Keep it until the end offsets at the failure | One burst in a large file would throttle the whole file. |
| Reset the limit at each expensive record | A job with rare large values would stay at the minimum for ever. |

**What remains.** If thousands of cheap records interrupt a burst, its next part is admitted at the limit that they have earned. For a slow key, that is a longer checkpoint. Values that exceed the worker's budget in memory
cause another rollback, at new offsets, because the alternative is `OutOfMemoryError`. The limit is in the worker's memory, so a worker that restarts or receives the key can also roll back once.

**Test.** `BackpressureScenarioTest.rollsBackOnceForBurstThatCheapRecordsInterrupt`, which had 8 restarts without the fix, and `ReplayMarksTest`.

**Cost.** After a rollback, the limit needs about 22 round trips to double instead of one, by calculation, and each record takes a lock. In a chained job, a round trip is a checkpoint.
