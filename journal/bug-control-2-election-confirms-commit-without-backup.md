# control-2: an election confirms a checkpoint that has no backup (open)

**Found by** a model's independent test of the fix of known-6.

**Symptom.** The backups' writes stalled, and a new election announced the commit that the leader had held back. All nodes then crashed, and two coordinators lost their directories. The job stayed `FAILED`. No result was wrong.

**Cause.** A follower applies each commit at once, so a new leader starts from state whose backup may not be synced.

**Not fixed.** Two designs were considered, and neither was built.

- A follower holds the last commits back too. It cannot know which ones the leader has confirmed, and the last commit of a stopped job would block all later ones.
- A new leader withholds a job's assignments, both kinds of directive and its admin responses until a holder has acknowledged its position. That can work, but has no single place as the queue has, and adds a report and a sync to each failover.

**Test.** `CoordinatorLossScenarioTest.failsToContinueAfterLossOfBothCopiesOfCommitThatElectionHasConfirmed` is expected to fail.
