# listed-3, known4-2: a producer with the former count reversed keys after a planned addition

**Found by** a model that tested the known issues of 0.4.0 (`producer_keeps_former_count.py`): 91 of 200 keys were reversed, and the job showed nothing.

**Cause.** The job trusted that each record beyond a boundary was written with the new count.

**Mitigation.** `StaleProducerDetector` samples the keys on both sides of each boundary, at a worker's start and then at each discovery until the producers have had time to switch. The boundary carries the offsets of stale records.
While any is unread, or new ones keep arriving, the job reads up to the boundary and then merges. A merge that has begun lasts its full time.

**What remains.** It is a sample, and it is periodic; `docs/operations/adding-partitions.md` lists the gaps. An exact check in each reader comes too late, because another task may already have committed the key's later record.
An exact scan before the boundary is passed would read 5.5 minutes of the topic twice, and cannot see records that are written later. A merge after each addition breaks the promise that all tasks keep reading.

**No job can keep the order,** so `guarantees.md` has it as an assumption. While the job is stopped, a producer with the former count writes a key to partition 0, and one with the new count writes it to partition 3, with equal timestamps.
Kafka stores no order between partitions, so both orders of these writes leave the same topic, and P1 demands opposite results. A complete scan or a merge after each addition does not change that.

Nor can a job always notice the producer before it has published. With a custom partitioner, the record in partition 0 equals that of a key which has not moved, until the key occurs elsewhere. The deleted expected failure,
`failsToFindFormerCountOfCustomPartitionerBeforeProducerSwitches`, demanded that.

Considered, and not built:

- Refusing the writes. A produce request does not state the count, and its partition exists.
- Making producers refresh, by a leader election. A producer selects the partition before it gets the error, and keeps it for the retry.
- Larger samples. With a default partitioner they would find more stale records, but each worker's start repeats them for each boundary, and one that exceeds its 30 s finds nothing.

**Test.** `PartitionAdditionTest.findsRecordsWithFormerCountBeyondBoundary`, `reportsProducerWithFormerCountWhileItWrites`; `AlignmentTest.mergesBeyondBoundaryUntilMergeFinishesIfProducerHasKeptFormerCount`, `startsMergeOnceWorkerFindsProducerWithFormerCount`.

**Cost.** Three samples of up to 500 records per partition and boundary at each worker's start, and on one worker every 10 s for 5.5 minutes. A partitioner that moves keys by itself can cause a needless merge.

A second model checked the argument. It holds for the order, so the assumption is needed. With distinct timestamps, a complete scan could still notice more than the sample does.
