# An erasure exited with 0 while a node that was down held the entries

**Found by** a model's independent test of the data tools. A node was down during `savepoint restore --replace`, and kept the replaced job's log and shards through the erasure.

**Cause.** The erasure purged the nodes of the current placement. A restored or imported job is placed on the live nodes only.

**Fix.** `StorageMembership` keeps the nodes of each job that is deleted, replaced or discarded, and is part of the cluster's backup. `GET /erasure-scope` returns them with the placement's nodes. Once a job has been deleted,
it also returns all other nodes that the leader knows, since 0.2.0 recorded no holders. Each node waits until it has deleted those jobs' shards and logs. One outside the placement then overwrites its free space (`NodePurges`).

The leads of that test:

| Lead | Result |
|---|---|
| The erasure waits for a node whose decommissioning ends meanwhile | `HolderPurge` reads the scope each second, and starts again when it changes. That also covers an added node, which may have copied a run before its rewrite. |
| The scan of the timers has a fixed limit of 2 minutes | It now has `--timeout`, and at least 2 minutes. |
| A repetition exits with 1, "matched nothing" | Unchanged: no one stores the erased keys, so they look like misspelled ones. The message now says that no file holds them. |

Reading the code also showed that a restore or import could begin during an erasure and bring the keys back. The erasure now ends by checking that the job has its id and no unfinished import.

**Test.** `ErasureScopeTest`, `PurgeTest`, `ClusterStateTest.keepsNodesOfDeletedJobInSnapshotAndBackup`.

**Cost.** After any job was deleted or replaced, each erasure needs all storage nodes that are not wiped, whichever jobs they had.

**Jobs that 0.2.0 replaced.** While such a job's node is down, the coordinators' state equals that of a cluster which never had it, so no rule can name that node, as the former expected failure demanded.
But the state does show that the job's holders are unknown: `StorageMembership` now lists the jobs whose holders it has recorded. While a deleted job is not among them, an erasure says so and exits with 1.
`--storage-nodes`, or a local cluster's list of nodes, supplies the names once, and the erasure then waits for each. A deployment that has deleted or replaced a job under an earlier release needs that one step.
The test is `ErasureScopeTest.reportsUnrecordedJobUntilItsNodesAreNamed`.
