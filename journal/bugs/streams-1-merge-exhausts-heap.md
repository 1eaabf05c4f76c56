# The merge exhausted the heap

**Found by** a model's independent test of the Kafka connector, before the release.

**Symptom.** With a backlog in 250 partitions and batches of 1 MB, workers with 512 MiB ran out of memory at each start. 0.2.0 had no merge and passed.

**Cause.** The reader kept one response of each partition open, and the queue a second. A request's limit does not bound a batch, and each batch kept its whole response's buffer alive.

**Fix.** The reader empties the queue at each poll and copies the batches (`MergeBuffer`). Beyond a sixteenth of the heap, at most 64 MiB, it evicts the least recently used responses: it decodes the partition's share of the same size again, drops the rest and rewinds the fetch. Dropping all that exceeds the window was rejected, because a full window would then fetch a whole batch for each record.

**Test.** `AddedPartitionTest.evictsResponsesBeyondBufferSizeWithoutLosingOrRepeatingRecords`. It needs the new parameter, so only the script showed the failure.

**Second fix.** Each window still held one whole record, and each open cursor the buffer of its last one. Records that exceed their window now share twice the buffer's size. Beyond that, the window keeps a `RecordStub` with the key and the timestamp,
and the reader fetches the record again when it is next. A cursor releases a large buffer at once, and a response is not decoded until a sample covers its first record. A lagging reader also kept every sample, 8 bytes per partition each; after the
final sample, it keeps 64. The tests are `RecordMergerTest.staysWithinCapacityWithLargeRecordInEachPartition` and the rows with large values of the test above. The limit on samples has no test. The first version fetched again from the
last emitted record, so retention of a marker between the two stopped the job; a model's test of the merge noted that (`fetchesLargeRecordAgainAfterRetentionHasRemovedMarkerBeforeIt`).

Outside the merge, a queued partition's batches kept their whole response alive, while the queue counted only their own bytes. Batches that are less than half of their response are now copied (`FetchedRecordsTest.keepsNoReferenceToResponseOfWhichItIsSmallPart`).

**Cost.** One copy of each batch, and repeated fetches of a batch that exceeds its partition's share: by calculation 8 for 1 MB in 250 interleaved partitions with 512 MiB. Neither is measured. Each stub costs a round trip, during which the merge waits.
