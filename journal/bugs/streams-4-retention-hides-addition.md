# Retention hid an addition from a new job

**Found by** a model's independent test of the Kafka connector, before the release.

**Symptom.** Partition 0 had lost its records from before an addition, and partition 1 had not. A new job reversed about 300 of 2,000 keys.

**Cause.** `KeyPlacement` sampled only partition 0.

**Fix.** It samples the start of each partition, and all keys must match one partitioner. A partition needs 20 keys, 20 records without any key, or a sample that reaches its end. The topic needs 20 keys in all.

**Tests.** `AddedPartitionTest.suspectsAdditionIfOnlyAnotherPartitionBeginsWithMovedKeys` and `countsMatchingKeysOfAllPartitions`.

**Cost.** A starting worker sends at least one fetch for each non-empty partition, one after another, until the first mismatch. That is not measured. A long partition with under 20 keys now causes a merge whatever its number.
