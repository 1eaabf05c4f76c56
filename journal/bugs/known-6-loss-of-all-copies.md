# known-6: data is lost when all its copies are

**Found by** a model's listing of the documents' caveats.

| Case | Why no fix exists |
|---|---|
| Two replicas of a shard | A checkpoint must complete while one of three replicas is down, so it can be on only two. If both lose it, the third cannot be told from one whose peers never had it. |
| Records that Kafka had acknowledged | Input exists nowhere else before the job reads it. Output could be kept longer, but for any retention Kafka can lose older records, and consumers may have read them, so writing them again may repeat them. |
| Two coordinators, and the backups of their last commits | Whichever nodes must sync a commit before it counts, their loss loses it. |

In each case the job stops and names the cause, instead of computing on what is left.

**The third limit was narrowed.** A commit counted as soon as two coordinators had it, so a power loss that destroyed their disks before any backup was synced lost a confirmed checkpoint.
The leader now applies a committed checkpoint, attempt or placement only once one of the three holders has acknowledged its sync. Directives and admin responses come from the applied state, so this one queue delays them all. A snapshot includes the queue, and a follower has none.

**What remains.** The queue also holds the commands of other jobs and the operator's, such as the deletion of a job whose holders are gone. So the wait ends after 3 s, and is omitted until a holder answers again. A loss now takes that outage of all three holders and two lost disks within it.
Elections, stops and imports were [added later](control-2-election-confirms-commit-without-backup.md).

**Failed attempt.** With a wait for each commit, a cut between all coordinators and all storage nodes left one checkpoint per timeout, and `DiagnosisScenarioTest.namesCutOfAllCoordinatorsWhileOutputFlows` failed. Those waits protected nothing. The test then showed that the one remaining wait was blamed on the coordinators' disks, so that finding now gives way to the one about the cut.
Its first condition, any three unreachable storage nodes, also hid a slow commit while a zone was down. It now gives way only if the cut is itself reported (`DiagnosisTest.namesSlowCommitWhileThreeStorageNodesAreDown`).

**Rejected.** Writing the backup before the Raft commit: it could then hold a checkpoint that a later attempt has abandoned.

**Cost.** Each checkpoint and each new attempt waits for the fastest of three further syncs, and the leader gets three more messages; the latency was not measured. An outage of all three holders delays the leader's commands once, by 3 s.

**Tests.** `CoordinatorLossScenarioTest.continuesAfterLossOfBothCopiesOfCommitWithoutBackup`; `failsToContinueAfterLossOfBothCopiesOfCommitDuringLongOutageOfBackups` is expected to fail. `DiagnosisScenarioTest.reportsLostStateOnlyOnceAllReplicasAreWiped` shows the stop after lost replicas.
