# listed-3, known4-2: a producer with the former count reversed keys after a planned addition

**Found by** a model that tested the known issues of 0.4.0 (`producer_keeps_former_count.py`): 91 of 200 keys were reversed, and the job showed nothing.

**Cause.** The job trusted that each record beyond a boundary was written with the new count.

**Fix, partial.** `StaleProducerDetector` samples the keys on both sides of each boundary, at a worker's start and then at each discovery until the producers have had time to switch. The boundary carries the offsets of stale records.
While any is unread, or new ones keep arriving, the job reads up to the boundary and then merges. A merge that has begun lasts its full time.

**What remains.** It is a sample, and it is periodic; `docs/operations/adding-partitions.md` lists the gaps. An exact check in each reader comes too late, because another task may already have committed the key's later record.
An exact scan before the boundary is passed would read 5.5 minutes of the topic twice, and cannot see records that are written later. A merge after each addition breaks the promise that all tasks keep reading.

`PartitionAdditionTest.failsToFindFormerCountOfCustomPartitionerBeforeProducerSwitches` shows one gap.

**Test.** `PartitionAdditionTest.findsRecordsWithFormerCountBeyondBoundary`, `reportsProducerWithFormerCountWhileItWrites`; `AlignmentTest.mergesBeyondBoundaryUntilMergeFinishesIfProducerHasKeptFormerCount`, `startsMergeOnceWorkerFindsProducerWithFormerCount`.

**Cost.** Three samples of up to 500 records per partition and boundary at each worker's start, and on one worker every 10 s for 5.5 minutes. A partitioner that moves keys by itself can cause a needless merge.
