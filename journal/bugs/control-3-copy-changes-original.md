# control-3: two commands on a copied cluster directory affected the original

**Found by** a model's independent test of the fix of admin-5.

**Symptom.** `cluster set-latency` on a stopped copy slowed the running original. An erasure in the copy rewrote the savepoints from before the copy.

**Cause.** The former called each node's port, also for a dead node. The copy's log lists the same savepoints.

**Fix.** Only the cluster's own live nodes are called.
`cluster.json` keeps the paths from which the directory was copied or moved, and each listed savepoint the security directory of its command. If a path that the directory has left since then still has a cluster with the same `cluster.id`, the erasure leaves the savepoint unchanged, names it and exits with 1.
It cannot tell which of the two will stay in use. `--savepoint` rewrites it all the same.

**First attempt.** The rewrite was kept and documented, because a copy may replace its original. But the original then lost a key without any error.

**What remains.** A copy whose original has since been moved cannot be told from a directory that was restored from a backup, and rewrites the savepoints. `CopiedClusterTest` has the expected failure.

**Tests.** `LocalClusterTest.sendsNoLatencyToPortOfDeadNode`, `listsOriginalOnlyForSavepointsFromBeforeCopy` and `listsNoOriginalIfFormerPathHasAnotherCluster`.

**Cost.** One more field in `cluster.json` and in each entry of the list of savepoints.
