# Compacted output on a new replica stopped the job

**Found by** a model's independent test of the Kafka connector. After compaction had removed a stream's last transaction and the partition had moved to another broker,
the job failed at each start with "Kafka has lost output that it had acknowledged".

**Cause.** A new replica builds its producer states from the remaining batches, so it had the epoch of an older transaction. The running writer and the takeover took
that for a loss. If the removed transaction was that of the last progress record, the takeover took it for uncommitted.

**Fix.** An older state counts as a loss only if the log agrees: `ProducerHistory.wasCompacted` reads it at the confirmed offset, where a missing offset or an empty batch of
the producer shows compaction. An open transaction is still a loss. Without transactions, such a state is treated like a missing one. For the takeover, see
[the outcome of a transaction](kafka-2-deleted-commit-marker.md).

**Test.** `RepeatedTakeoverTest.continuesOnReplicaWhoseProducerStatePrecedesCompactedTransaction`, which deletes a broker's snapshots so that it rebuilds its states.

**Cost.** A real loss goes unnoticed if compaction has since removed other producers' records at that offset, as it already did once the state had expired.
