# order-2: two brokers without a controller hide an addition

**Found by** a model's independent test of the merge.

**Symptom.** Two brokers had lost their controller, and the third was 120 ms away. Keys that moved within about 0.5 s of an addition ran in reverse.

**Cause.** `PartitionCountCheck` accepted two answers after 50 ms.

**Fix.** It needs the answers of all brokers that are not fenced. If one is silent for 50 ms, or known to be, it sends `DescribeQuorum` through those that have answered, and then asks a broker again that has the controller's whole log.
That request has a connection of its own, because it blocks while its broker has no controller. The controller's refusal of a client without Describe on the cluster also proves contact, so two answers suffice then, as they do with ZooKeeper.

**Rejected.** Waiting for the third answer alone: a stopped broker would stop all partitions until it is fenced, and one that only the worker cannot reach for good.

**Remaining.** A broker may have fetched a metadata record that it has not applied. And the worker does not ask a broker that the stale ones list as fenced.

**Test.** `FaultyBrokerTest.holdsRecordsWhileOnlyBrokersWithoutControllerAnswer`. `PermissionsTest.ignoresUnusedBrokerThatRefusesAuthentication` reads beside a broker that never answers, with and without the permission.

**Cost.** A check asks each broker instead of three. While one is silent and not fenced, it takes two more round trips. The source waits while a broker and the controller are both unreachable, as when the only controller is in a stopped broker. The latency is not measured.
