# The merge exhausted the heap

**Found by** a model's independent test of the Kafka connector, before the release.

**Symptom.** With a backlog in 250 partitions and batches of 1 MB, workers with 512 MiB ran out of memory at each start. 0.2.0 had no merge and passed.

**Cause.** The reader kept one response of each partition open, and the queue a second. A request's limit does not bound a batch, and each batch kept its whole response's buffer alive.

**Fix.** The reader empties the queue at each poll and copies the batches (`MergeBuffer`). Beyond a sixteenth of the heap, at most 64 MiB, it evicts the least recently used responses: it decodes the partition's share of the same size again, drops the rest and rewinds the fetch. Dropping all that exceeds the window was rejected, because a full window would then fetch a whole batch for each record.

**Test.** `AddedPartitionTest.evictsResponsesBeyondBufferSizeWithoutLosingOrRepeatingRecords`. It needs the new parameter, so only the script showed the failure.

**Remaining.** Each window holds at least one whole record, so the partition count times the record size must fit in the heap. A window would have to keep only keys and timestamps, and fetch each value again. That was not attempted. `RecordMergerTest.staysWithinCapacityWithLargeRecordInEachPartition` is the expected failure.

**Cost.** One copy of each batch, and repeated fetches of a batch that exceeds its partition's share: by calculation 8 for 1 MB in 250 interleaved partitions with 512 MiB. Neither is measured.
