# inputs-7: an addition beside a stopped broker made later ones depend on both other brokers

**Found by** a model that tested the connectors of 0.4.0 (`boundary_topic_lacks_replicas.py`). Each later `add-partitions` beside another stopped broker failed after two minutes, with the producers paused.

**Cause.** The boundaries' topic got one replica per running broker, and needed both of its two in sync.

**Fix.** The count includes the brokers that hold replicas of the input, since Kafka also assigns replicas to stopped ones. A topic with too few in-sync replicas, such as one that 0.4.0 created, is refused before the pause, with its remedy.

**Rejected.** Trying three replicas first would also count registered brokers that never return. The command does not reassign an existing topic, which needs a permission on the cluster.

**What remains.** A stopped broker without a replica of the input is not counted.

**Test.** `ReplicatedTopicTest.replicatesBoundariesToStoppedBrokerAndRefusesAdditionWithoutQuorum`.

**Cost.** A first addition with only one of three brokers is refused.
