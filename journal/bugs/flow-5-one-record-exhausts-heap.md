# One record's pages or output exhausted the worker's heap

**Found by** a model's review of the fix of [bursts of `readAll`](history-4-burst-of-page-reads.md). Each case ran on a local cluster with one worker of 384 MiB and two tasks, once before and once after the fix.

| Case | Cause | Fix | Before | After |
|---|---|---|---|---|
| `readAll` of 180 MiB | The entries and the decoded elements were two copies, beside a full cache. | Above an eighth of the heap, each element replaces its entry. The cache shrinks meanwhile. | `OutOfMemoryError` | Runs |
| Four of 170 MiB | Each task could collect half of the heap, and so could each page of one callback. | Tasks take turns (`LargeReadPermit`). The limit covers all pages of a callback. | Not run | Runs, with one rollback |
| A callback emits 100 MiB, or a `flatMap` 400 MiB | No limit | Above a sixth of the heap, the attempt fails with the record's offset. | `OutOfMemoryError` | The error |
| 12 results of 15 MB, chained | Emptied buffers stayed allocated. | Outboxes above 8 MiB are not reused, and a callback's buffer is released. | `OutOfMemoryError` | Runs |

A `flatMap` with dead letters buffers its output as objects, whose size is unknown. [That buffer](flow-9-unbounded-output-buffer.md) was bounded later.

**Test.** In `TaskMemoryTest`: `decodesLargePageOnlyOnce`, `namesRecordWhosePagesExceedHeapTogether`, `collectsLargeCollectionsOfDifferentTasksOneAfterAnother` and `namesRecordWhoseOutputExceedsSmallHeap`.
`releasesBuffersOfLargeOutput` fails if any one of the three buffers is kept, and `shrinksCacheWhileLargeCollectionIsCollected` if the cache does not shrink.

**Cost.** A worker collects one very large collection at a time. A record whose output is a little above a sixth of the heap fails, although it may have fitted. Speed was not measured.

## Fixed later: several records that each write almost a quarter of the heap

Four records of 90 MiB each end that worker with `OutOfMemoryError`. Each task admits at least one record, whose cost is unknown until it has run, and it needs three copies.

**Failed attempt.** Growing write sets above 32 MiB were charged to the worker's budget, and failed the attempt with their offset at a third of the heap. The first attempt then ended with that error, and the second with
`OutOfMemoryError`, on heaps of 384 and 512 MiB. The cache and the staged segments still hold earlier records, and a growing array needs 2.5 times its size. The change was removed. A fix needs write sets in chunks, and an
admission of one record per worker after the rollback.

[That fix](known-39-several-large-records.md) followed.
