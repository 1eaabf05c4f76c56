# Long after a failed flush, live segments did not wait for flushes

**Found by** a model's independent test of the storage fixes. One flush had failed earlier. With another node down, a backlog then filled a disk of 195 MiB with its log, and the job stalled until that node returned.

**Cause.** After a store failure, too little space for a flush counted as a full disk until the process restarted. A full disk takes live segments until a write fails.

**Fix.** That rule ends once the space has sufficed for 5 s. Another failure starts it again.

**Test.** `FullDiskRecoveryTest.leavesSpaceToFlushLongAfterStoreFailure`.

**Cost.** None.
