# seeds-6: the simulation left a restore with two usable storage nodes

**Found by** a run of 100,000 new simulations at `4234d591`, as seed 6090868 of `RandomRun.runStoreSeed`. It timed out while waiting for the end of its faults.

**Cause.** The harness. One of four storage nodes was lost and another was decommissioned. A restore creates a job, which needs three nodes that accept shards, so it correctly waited for "the storage nodes".
The simulated operator added a node in that situation for a new job, but not for an import.

**Fix.** `StorageResizing` also adds a node when an import asks for its job while one of three nodes is decommissioned. No limit or check has changed, and the product is the same.

**Test.** `StorageResizingTest.addsNodeForRestoreAfterNodeLossDuringDecommissioning`. The seed passes on its commit with the fix.

**Cost.** None.
