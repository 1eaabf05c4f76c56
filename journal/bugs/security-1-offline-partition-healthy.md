# An offline partition was reported as healthy

**Found by** a model's independent test of security and monitoring.

**Symptom.** Once Kafka had fenced the only replica's broker, `status` said "Healthy: no new input".

**Cause.** An outage was only a silent broker that was still listed as a leader.

**Fix.** A partition of a used topic that has had no leader for 2 s is an outage too.

**Test.** `ReplicatedTopicTest.reportsPartitionWithoutLeaderAndKeepsItFromIdleness`.

**Cost.** None.
