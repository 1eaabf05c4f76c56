# An unreachable follower blocked the discovery of partitions

**Found by** a model's independent test of the connectors, as a lead from reading the code.

**Symptom.** While the workers could not reach a broker that was still an in-sync follower of an input partition, no worker could start and no added partition was found.

**Cause.** The start offsets of a discovery needed the confirmation of every in-sync replica.

**Fix.** Those that the worker can reach suffice. If all of them have lost their controller, an offset can be too low, so a new job starts earlier, as a `KafkaConsumer` would. Idleness and the
merge after an addition still wait for every in-sync replica, because there a low offset would reorder records.

**Test.** `ReplicatedTopicTest.discoversPartitionsWhileFollowerInSyncIsUnreachable`.

**Cost.** None.
