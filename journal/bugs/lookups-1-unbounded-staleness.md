# lookups-1: a partitioned gateway answered from an old checkpoint

A gateway and one storage node were cut off from the rest. After 12 s it still answered from checkpoint 1-639, and another gateway from 1-1088.
It assumed that no checkpoint completes while it receives no notice.

**Fix:** after `gateway.max-staleness` without a notice, each key needs results from two replicas, and none from a later checkpoint. Each commit needs one of
the two, and stage requests name the last commit. This doubles the reads during an outage; with a leader it costs a clock read per key.
`LookupScenarioTest.failsWhilePartitionedWithOneReplica` fails without it.

| Rejected, not built | Reason |
|---|---|
| Refuse all lookups without a leader | It ends lookups in each outage of the coordinators. |
| Only remember later checkpoints of other replicas | A full partition hides those replicas. |
| Also require that neither replica has a staged segment | An outage under load nearly always leaves one. |

A staged checkpoint whose commit neither replica has received was fixed as gateway-11.

## An outdated placement

The quorum is that of the last known placement. One move suffices to defeat it: the gateway, the old replica and a second one lose the cluster after the joint checkpoint, and the third commits with the new one.
`LookupScenarioTest.failsBesideReplicasOfOutdatedPlacement` shows it.

**Fix:** a move becomes joint only once two old replicas have reported the placement that names it. So any two include one that knows of it. A replica gives no final result to a gateway with an earlier placement,
and a gateway accepts none for a shard that it knows to be moving.

| Rejected, not built | Reason |
|---|---|
| Require all three replicas | One lost storage node would end lookups during an outage of the coordinators. |
| Record the placement version of stage requests | A worker can stage a segment before it learns the placement under which it commits. |
| Let the move's end wait for the two reports | A replica that fails after the joint checkpoint would block the move that restores the quorum. |

**Cost:** without a leader, the keys of moving shards get 503, and all keys do if the gateway has missed a placement. A move can wait one more report of the storage nodes, and does not end while two old replicas reach the workers but not the leader.

Two cases of `ShardMoveTest` ended moves of shards that had lost two replicas, which only their scripted workers permit. They now require that of all other shards, and of these once a second replica returns.

A second model judged both cases as strict as before: a joint checkpoint needs two old replicas, so the former result was unreachable with real workers, and the cases now fix the exact set of unfinished moves.
With the planner's last resort removed, `restoresLostReplicasOnDecommissionedNodeIfNoOtherCanTakeThem` still fails.
