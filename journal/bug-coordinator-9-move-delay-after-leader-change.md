# coordinator-9: a lost node's shards waited 12 times the move delay

**Found by** a model's independent test of the coordinators.

**Symptom.** After a leader and a storage node failed together, the shards moved after 124 s instead of 16 s, because another node had died long before.

**Cause.** A new leader takes all nodes that have not reported for one zone that is down, also those without replicas, and in clusters without zones.

**Fix.** Only holders of replicas count, and only if some node has a zone.

**Test.** `ShardMoveTest.countsEmptyDeadNodeAsNoZoneAfterLeaderChange`.

**Cost.** None.

**Left.** With zones, two holders of different zones that are both down across a leader change still wait the longer delay. Storing each node's zone would end that.
`ShardMoveTest.failsToMoveOffNodesOfTwoZonesAfterLeaderChange` is expected to fail.
