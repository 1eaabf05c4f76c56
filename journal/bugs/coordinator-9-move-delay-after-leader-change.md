# coordinator-9: a lost node's shards waited 12 times the move delay

**Found by** a model's independent test of the coordinators.

**Symptom.** After a leader and a storage node failed together, the shards moved after 124 s instead of 16 s, because another node had died long before.

**Cause.** A new leader takes all nodes that have not reported for one zone that is down, also those without replicas, and in clusters without zones.

**Fix.** The leader records each storage node's zone in the log, so a later one knows it without a report. For a node that has been down since an earlier release, only holders of replicas count, and only if some node has a zone.

**First attempt.** That last rule alone left two holders of different zones waiting the longer delay.

**Test.** `ShardMoveTest.movesOffNodesOfTwoZonesAfterLeaderChange` and `countsEmptyDeadNodeAsNoZoneAfterLeaderChange`.

**Cost.** A new kind of Raft entry, once per node and zone, and a new field of the snapshot.
