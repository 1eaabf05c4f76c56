# control-3: two commands on a copied cluster directory affected the original

**Found by** a model's independent test of the fix of admin-5.

**Symptom.** `cluster set-latency` on a stopped copy slowed the running original. An erasure in the copy rewrote the savepoints from before the copy.

**Cause.** The former called each node's port, also for a dead node. The copy's log lists the same savepoints.

**Fix.** Only the cluster's own live nodes are called.
Each listed savepoint has the security directory of its command. If a local cluster now has another one, an erasure leaves the savepoint unchanged, names it and exits with 1.
`--savepoint` rewrites it all the same. A savepoint whose writer is unknown counts as another path's only if `cluster.json` records a copy or move.
Deployments are exempt: there the path differs between the operators' machines, and not between copies.

**First attempt.** The rewrite was kept and documented, because a copy may replace its original. But the original then lost a key without any error.

**Second attempt.** The erasure searched the former paths for a cluster with the same `cluster.id`. It missed an original that had since moved, and rewrote its savepoints.
Without the search, a directory that was only moved needs `--savepoint` too.

**Tests.** `LocalClusterTest.sendsNoLatencyToPortOfDeadNode`, `attributesSavepointFromBeforeCopyToOtherPathAfterOriginalHasMoved` and `attributesSavepointOfUnknownWriterToOtherPathOnlyAfterCopy`.

**Cost.** One more field in `cluster.json` and in each entry of the list of savepoints.
