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

**Limit:** two replicas may have staged a checkpoint whose commit neither has received. An answer then lacks it, and the job is stalled. The quorum is that of the last known placement.
