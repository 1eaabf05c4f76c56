# The documented gaps in the order of moved keys

**Found by** a model's review of the documents; a model's independent test of input order and event time reproduced three of them.

**Symptom.** The order was undefined for records under 1 s apart, after two additions, for a producer that switches at once, and for an addition before the first checkpoint.

**Cause.** Steps of 1 s, one switch per attempt, a partition count that only one reader checked, and no history for a new job.

**Fix.** The first three follow from [the design](eventtime-1-moved-keys.md). For the last, a starting worker reads up to 2,000 records of partition 0 around the start position (`KeyPlacement`). Unless the topic is empty, they have no keys, or at least 20 keys all match murmur2 or CRC-32 with the present count, a new job begins with the merge. So does an import of hand-written offsets. The other partitions were [added to the sample later](streams-4-retention-hides-addition.md). First timestamps were rejected as evidence, because they can be wrong and differ in any topic.

**Test.** `AddedPartitionTest.suspectsAdditionUnlessKeysAtStartMatchPartitionCount`, `MembershipTest.givesPossiblyMovedSourceOneReaderOnlyInNewJob`, and those of the design.

**Cost.** A new job on a non-empty topic with a custom partitioner or few keys reads its whole backlog, and 5.5 minutes more, in one task.
