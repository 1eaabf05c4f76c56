# The first start on a busy broker failed with "Kafka topic 'keylane-progress' does not exist"

**Found by** a model's independent test of event time.

**Cause.** The worker created the topic and then allowed 2 s for its metadata, as for any topic. A new broker first creates the partitions of the transaction log, which can take longer.

**Fix.** After a creation, the worker waits for the metadata until the operation's deadline. A timeout there counts as an outage, so a starting worker tries again.

**Test.** `KafkaSinkTest.waitsForProgressTopicThatAppearsLate`. **Cost.** None.
