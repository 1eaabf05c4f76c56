# An idle partition stayed idle behind an open transaction

**Found by** a model's independent test of the Kafka connector.

**Symptom.** A timer fired before a record that had been in Kafka for 7 s.

**Cause.** Only the last stable offset ended idleness. A leader that stopped answering did not end it either.

**Fix.** The end offset is the high watermark. A partition whose leader has not confirmed its end for 2 s also has unread input. [core-1](core-1-idle-partition-outage.md) tightens that.

**Test.** `KafkaSourceTest.hasUnreadInputOnceTransactionOpensInSilentPartition`, `ReplicatedTopicTest.reportsPartitionWithoutLeaderAndKeepsItFromIdleness`.

**Cost.** After such an outage, the idle timeout starts again.
