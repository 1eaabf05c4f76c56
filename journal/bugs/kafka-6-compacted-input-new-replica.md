# Compacted input on a new replica stopped the job

**Found by** a model's independent test of the Kafka connector.

**Symptom.** Each start failed with "retention or truncation removed input", although nothing was lost.

**Cause.** A new replica knows only the leader epochs of the batches that it has copied. It reports any other as diverging, and each divergence counted as a loss.

**Fix.** If the diverging epoch ends at or after the position, the reader fetches from the offset before it. A batch of another epoch there is a loss; a gap is compaction. Only comparing the end offset, as `KafkaConsumer` does, would miss an unclean leader whose older epoch is longer.

**Test.** `KafkaSourceTest.resumesFromUnknownLeaderEpochOnlyIfLogHasNoOtherBatchBeforeOffset`.

**Cost.** One more fetch in that case.
