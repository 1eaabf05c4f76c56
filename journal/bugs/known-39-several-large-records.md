# Several records that each wrote almost a quarter of the heap ended the worker

**Found by** a model's review of the fix of [one record's memory](flow-5-one-record-exhausts-heap.md), which has the first failed attempt. Four records of 90 MiB ended a worker with 384 MiB.

**Causes.**

1. Nothing bounded the sum of the records that ran at once, or that waited for one checkpoint.
2. A rollback did not separate them. Each task of each worker admits at least one record, and only the failed worker knew of the burst.
3. The write set and the segment were single arrays. G1 does not move those, so one record of 90 MB failed with 110 MB of 384 MiB in use.

**Fix.**

- `LargeRecordBudget`: a record above 32 MiB reserves its effects as it writes. Above a quarter of the heap in all, the attempt ends.
- `AdmissionTokenRing`: in the next attempt, one source or timer queue of the whole job admits one record, and passes the token on when a checkpoint covers it. The limit rises while no large record follows.
  The offsets of the known large records travel with the token, so a source passes cheap records quickly and stops exactly at them. Each such attempt starts with single records, so the job always makes progress.
- Write sets and segments are in chunks, and the caches are emptied for large records.

| Rejected | Reason |
|---|---|
| A record waits at its task until the previous checkpoint has completed | A declined checkpoint completes only with a later one, which would wait for that record. |
| Sources take turns by the epoch's number | Up to 16 epochs are open, so the records of successive turns would still be in memory together. |
| Lower windows in the exchange | Each task keeps credit for one record, and local records bypass the windows. |

A model's review of the fix found that a refused `clear`, which ends its scan early, could pass the last check if the removal of overwritten entries then shrank it below 32 MiB. A refusal is now final. `WriteSetTest.keepsRefusalAfterOverwrittenEntriesAreRemoved` fails without that,
and `TaskMemoryTest.commitsNoPartOfClearWhoseReservationIsRefused` without the check after the last callback.

Timers have no offsets, so cheap ones raised the limit, and 15 large ones after them cost several rollbacks. Behind the token, timers now start one at a time, and a large one ends its holder's use.
`LargeRecordScenarioTest.rollsBackOnceForLargeTimersAmongCheapOnes` shows that. The token can also [keep a job slow](record-2-token-throttles-job.md).

**What remains.** The large records of a partition are unknown until one has run. If cheap records precede the burst of each partition, each can cost [its own rollback](known-16-rollback-of-a-burst.md):
four partitions took three and four restarts in two runs. If one source record causes several such effects that exceed the quarter together, each attempt fails with its offset.
A checkpoint's output is still one array. `LargeRecordScenarioTest.failsToRollBackOnceForBurstsOfSeveralPartitions` is the expected failure.

**Test.** `TaskMemoryTest.separatesFirstLargeRecordsOfDifferentTasks`, the former expected failure, and `LargeRecordScenarioTest` with two workers, which fails without the reservation, the token or the offsets.
`LargeSegmentTest` bounds the chunks of a segment and the copies for its messages. `WriteSetTest.keepsLargeWritesInSmallArrays` fails without the chunks of the write set,
and `TaskMemoryTest.emptiesCacheForLargeRecord` without the emptied caches. With the token forced on in each attempt, 60 random runs kept all promises.
On real processes, 12 records of 240 MB on two workers with the default heap, and 8 of 90 MB with 384 MiB, each cost one restart.

**Cost.** The sources of each attempt wait for one frame from each other worker. After such a rollback, the job admits one record per two or three checkpoints during the burst, and needs twelve cycles of the token to reach full speed. Not measured.
