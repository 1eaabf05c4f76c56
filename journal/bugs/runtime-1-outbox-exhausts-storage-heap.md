# Output within the limit ended all storage nodes

**Found by** a model's independent test of the runtime. After cheap records, 250 records emitted 1 MB each. All storage nodes, with heaps of 512 MiB, ended with `OutOfMemoryError`, and again after their restarts.

**Cause.** [Only a segment's entries](storage-10-large-segment-exhausts-heap.md) were split. The outbox was one message and one log record, also when a takeover read it or a repair copied it.

**Fix.** The worker splits the outbox too, and no storage node joins it.

- A shard's history lists each part of a segment that has output.
- A takeover's request names its next part, and the worker's `PageReader` joins the parts.
- A repair after an import copies from the newest part to the oldest, as it did with whole outboxes. An outbox counts only once its first part has arrived.

**Failed attempt.** The outbox's parts first followed those of the entries. A node recognizes an empty segment by its last part, so it applied no entries, and 47 of 100 random runs broke P2. Both now end in the last part.

**Test.** `EpochStagerTest.sendsOutboxAbovePartSizeInParts` and `SegmentPartTest.servesAndCopiesOutboxInPartsAcrossRestarts`. `RandomSimulationTest.keepsPromisesWithStalledDisksAndSplitSegments` now splits outboxes too, and reaches the worker's join.
On real processes, 370 such records ran on storage nodes with a heap of 384 MiB.

**Cost.** To serve the outbox of a split segment, a node reads all its parts, also those that have only entries. Not measured. A copied outbox in a log record of version 2 has a part index.
