# known-6: data is lost when all its copies are

**Found by** a model's listing of the documents' caveats.

| Case | Why no fix exists |
|---|---|
| Two replicas of a shard | A checkpoint must complete while one of three replicas is down, so it can be on only two. If both lose it, the third cannot be told from one whose peers never had it. |
| Records that Kafka had acknowledged | Input exists nowhere else before the job reads it. Output could be kept longer, but for any retention Kafka can lose older records, and consumers may have read them, so writing them again may repeat them. |
| Two coordinators, and the backups of their last commits | Whichever nodes must sync a commit before it counts, their loss loses it. |

In each case the job stops and names the cause, instead of computing on what is left.

**Considered and not built.** The third limit could move: a leader could announce a commit only once a storage node has synced its backup. It would then take three lost disks, instead of two lost disks and three crashes
within the time of one sync. That would not raise the number of disks that the cluster survives, which the first case keeps at one. It would add a sync to each checkpoint, and stop the job whenever the leader alone is cut off from the storage nodes.

**Test.** `CoordinatorLossScenarioTest.failsToContinueAfterLossOfBothCopiesOfCommitWithoutBackup` is expected to fail. `DiagnosisScenarioTest.reportsLostStateOnlyOnceAllReplicasAreWiped` shows the stop after lost replicas.
