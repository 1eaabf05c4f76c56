# An idle partition stayed idle while its broker was unreachable

**Found by** a model's independent test of the connectors.

**Symptom.** A timer overtook a record that was written while the job was cut off from the broker.

**Cause.** That of [core-1](core-1-idle-partition-outage.md).

**Fix.** That of [core-1](core-1-idle-partition-outage.md). Decoding sources now forward `hasUnreadInput` too.

**Test.** `ReplicatedTopicTest.reportsPartitionWithoutLeaderAndKeepsItFromIdleness`.

**Cost.** See [core-1](core-1-idle-partition-outage.md).
