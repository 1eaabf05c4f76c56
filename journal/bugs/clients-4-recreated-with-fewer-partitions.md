# An output topic with fewer partitions stopped the job

**Found by** a model's independent test of the clients, before the release.

**Symptom.** A topic was recreated under load with 2 partitions instead of 4. The job stopped and asked for the missing ones.

**Cause.** A stored record names its partition.

**Fix.** The takeover writes a recreated topic in transactions, and there it selects the partition of such a record again, by its key. A `partitioner.class` needs the key's object, so there the new partition is the former one modulo the count, which keeps together what the partitioner had put together. The job still stops without transactions,
where partitions that are added before a takeover would change the records' sequences. The latter needs a record that was encoded within the half second in which a worker has the old count, after the takeover, or [Kafka 4.0](edges-1-delayed-batch-in-recreated-topic.md).

**Test.** `KafkaSinkTest.publishesStoredRecordsOfPartitionThatRecreatedTopicLacks`.

**Cost.** The writer waits 2 s for the brokers to agree that a partition is missing.
