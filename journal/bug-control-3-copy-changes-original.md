# control-3: two commands on a copied cluster directory affected the original

**Found by** a model's independent test of the fix of admin-5.

**Symptom.** `cluster set-latency` on a stopped copy slowed the running original. An erasure in the copy rewrote the savepoints from before the copy.

**Cause.** The former called each node's port, also for a dead node. The copy's log lists the same savepoints.

**Fix.** Only the cluster's own live nodes are called.

**Kept.** The erasure is right: a copy may replace its original, and those savepoints would then bring the key back. The documentation now says so.

**Test.** `LocalClusterTest.sendsNoLatencyToPortOfDeadNode`.

**Cost.** None known.
