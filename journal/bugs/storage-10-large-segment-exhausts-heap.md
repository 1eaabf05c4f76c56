# A segment within the limit ended storage nodes with a heap of 384 MiB

Found by a model's run of the fix of [storage-6](storage-6-large-record-exhausts-heap.md) with the promised heap.

**Symptom.** One record wrote 244 MiB to a key group. All three storage nodes ended with `OutOfMemoryError`, and again at each start, because the worker sent the segment again.

**Cause.** A segment was one message, one log record and one addition to a memtable. Each of those held all of it, in several copies.

**Fix.** A worker splits a segment above 8 MiB between entries into parts. Each is a request and a log record of its own, with format version 2.

- A shard's chain gains the segment only with its last part, so acknowledgments and commits mean what they did.
- A node that cannot log a part at once drops it. Queries and repair requests name the next part, so each round makes progress.
- The store writes each part as a run that nothing refers to, merges those, and adds the result in one step (`LargeSegmentWriter`).

**Rejected.** Flushing a memtable between parts. The runs of the parent checkpoint would then hold entries of its child, which a pinned snapshot or a repair could expose after a restart.

**Tests.** `SegmentPartTest`, `StateStoreContract.appliesPartsOfSegmentInOrderAndAllOrNone`, and `RandomSimulationTest.keepsPromisesWithStalledDisksAndSplitSegments` with parts of 60 or 300 bytes.
With each step disabled in turn, `SegmentPartTest` failed for the chain and for the query. The worker's split and the store's memory bound got tests that fail without them:
`EpochStagerTest.sendsSegmentAbovePartSizeInParts` and `LargeSegmentWriterTest.writesEachPartToDiskBeforeReadingNext`.
On real processes with `-Xmx384m`, 17 entries of 15 MiB survived a restart of all nodes, and 250,000 entries of 1 kB were repaired from a log.

**Cost.** Such a segment is not compressed on the network, and the store writes it twice. A dropped part is sent again with its successors. Not measured.
[The outbox](runtime-1-outbox-exhausts-storage-heap.md) was split later. A large record that 0.2.0 has logged still needs the heap that wrote it.
