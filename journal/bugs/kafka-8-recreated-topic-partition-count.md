# A worker kept the partition count of a deleted output topic

**Found by** a model's independent test of the Kafka connector. After a topic of 2 partitions was recreated with 8, one worker put 78 of 200 keys into `hash % 2`
until the next attempt.

**Cause.** One worker's discovery started the new attempt. The other looked its count up under the topic id of its own settings, which were up to 10 s old, and its later
discovery found nothing that the assignment lacked.

**Fix.** `TopicEncoder` takes the topic id from the metadata that each process reads twice a second, and follows a change of that id at once. It uses the attempt's count
for that id, or the new topic's own. Waiting for an attempt, as for added partitions, protects no order, since the new topic has no earlier record of a key. It also
stored output for missing partitions if the new topic was smaller.

The suggested fix, to choose the newest id of the assignment, does not work: ids have no order, and the call that sets the counts may not block to ask Kafka.

**Test.** `KafkaSinkTest.usesPartitionCountOfRecreatedTopicBeforeOwnDiscovery`. **Cost.** One more volatile read per record; not measured.
