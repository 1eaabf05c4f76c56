# state-1, state-2: a commit was lost if the node with its only backup started last

**Found by** a model's independent test of the core (`tests/repro/coordinator/late_backup_loses_commit.py`), from a lead of `checks/commits.md`.

**How it showed.** One of four storage nodes synced the backup of a commit, whose output was published. All nodes crashed, coordinators lost their logs, and
that node started 12 s after the others. The job had begun an attempt at the previous checkpoint by then, and stayed `FAILED`. Nodes may start in any order.

| Id | Case | Cause |
|---|---|---|
| state-1 | The node has no replica of shard 0. | Since [listed-11](listed-11-commit-without-backup.md), any node may sync a backup, but a restoration waited only for those replicas. |
| state-2 | One coordinator keeps a log that lacks only that commit. | No reported backup was ahead of the log, so the leader began no restoration and waited for nobody. |

**First fix.** A restoration waits for all nodes of the placement. So does a leader whose election had a majority of unverified coordinators, because only then can its log lack a commit.
A decommissioned node without replicas gets no backup and is not awaited. `status` names the wait.

**A wrong guess.** A partition between the coordinators and the replicas did not show it: the replicas learn commits from the worker, so the job fails before its attempt, and resumes with the late node.

**Rejected without building them.** Backups only on the replicas of shard 0: new nodes could then never replace three lost ones. Waiting after each election: a lost zone would stop the job for 30 s.

**Tests.** Four cases of `LateBackupScenarioTest` failed without the fix. `RatisLogTest.mayLackCommitsOnlyAfterRestartOfMajority` covers the new method, and so was not run without it.

**Cost.** After a majority of the coordinators has restarted, a dead storage node delays the job by 30 s, until it is decommissioned.

## Second fix: a quorum

The first fix left three losses: a node that starts after 30 s, a change of the leader meanwhile, and a node outside the placement. Reading found a fourth: a node that reports a newer backup and fails before it has sent it.
All have one cause: one node's sync announced a commit, and no leader can wait for every node.

**Fix.** A commit is announced once two replicas of shard 0 have synced it, or two of each replica set during a joint move. A leader advances the job only after such a quorum has reported no newer backup.
Any two quorums share a node, so this needs no timeout and no knowledge of the election. A restored job needs the quorum too. The 30 s remain only for the third replica, in case a second one has lost its disk.

- The barrier now holds only the messages of the job that lacks its backup. Deletions, imports and other jobs continue, so new nodes can still replace three lost ones. The held messages of a deleted or restored job are dropped; they were sent before.
- If two holders report a failed disk, the storage nodes still get directives, which they need to trim their logs. Workers and readers get none.
- A holder accepts a backup that has diverged from its own. Otherwise a late node with an unannounced attempt would never count in a quorum.
- The cluster's record needs any two nodes.

**Rejected without building it.** A log entry that marks the log as incomplete, with a wait for all nodes. The first leader can fail before that entry commits, and one dead node would block each cold start until an operator acts.

**A bug of this fix.** `status` blamed a cut-off leader for two dead holders, because workers probe dead nodes only if the leader hears none. The script showed it, and that finding has its former condition again (`doesNotBlameLeaderForTwoFailedHolders`).

**Tests.** The script passes in both cases, with the node 45 s late. Four cases of `LateBackupScenarioTest.losesNoCommitIfOnlyLateNodeWasReachable` and `confirmsNoChangeOfClusterRecordThatOnlyOneNodeHas` failed without the fix. The other new cases of that class pass on both builds.
The new cases of `JobBackupTest` and `CoordinatorBackupsTest` were not run without it.

| Replaced test | Reason |
|---|---|
| `restoresCommitThatOnlyLateNodeHasSynced` and the script | They waited for output after one sync, which is the bug. They now run the same faults with or without that output. |
| `syncsCommitsOnOtherNodeIfNoHolderAnswers`, and two cases of `CoordinatorLossScenarioTest` | They required that one sync suffices. They now require that two do, and one does not. |
| `continuesWithoutMissingNodeAfterTimeout` | The missing node is now a holder, since no other one is awaited. |
| `ShardMoveTest.restoresLostReplicasOnDecommissionedNodeIfNoOtherCanTakeThem` | Its scripted workers committed without two replicas of shard 0. Two other nodes are lost now. `restoresLostReplicasOnceShardZeroHasQuorumAgain` has the former faults: no replica changes while shard 0 lacks its quorum, and then all moves finish. Its former assertion, that other moves finish meanwhile, still fails; real workers complete no checkpoint then. |
| `LookupScenarioTest.hedgesAroundPausedReplica` | It timed the second lookup of a new client, whose first one spends the hedge budget. That took 24.4 ms before and 25.9 ms after the fix, with a limit of 25 ms. One of 30 seeds exceeded it before, and three after. A client that has learned the latency is no remedy: it takes 20 to 35 ms. It then ran 20 seeds, of which 15 had to keep the limit, which a second reader found looser. On later code the original seed keeps 25 ms again, so the original test is back, beside one with 20 other seeds. Seven of 300 seeds exceed 25 ms, by up to 11.5 ms. |

**Cost.** A commit waits for the second fastest of three syncs; that was not measured. While the leader reaches only one replica of shard 0, the job publishes nothing, even if the workers reach two. After an election it then also starts no move of another shard,
and its readers get no notices. If the target of a joint move of shard 0 and a remaining replica both fail, the job waits until one returns or the target is decommissioned. With a single live storage node, admin responses time out.

**What remained** has [its own fix](state-2-late-cluster-record.md). The nodes that synced the cluster's record were no fixed set, so a leader could miss both, and its next change hid theirs.
A majority of all nodes would close that, but an empty log does not know the nodes, and the loss of a majority would block the restore on new ones. That was not built.
Beyond the assumptions, by reading: a commit is lost if one of its two holders loses its disk and the other starts over 30 s late.

**A failed attempt** at state-2, reverted. Each leader requested each node's backup once before it replaced it, and merged the savepoints that its log lacked. The expected failure then kept both savepoints.
But a backup that has only missed a deletion looks the same: with one node cut off during a deletion and a change of the leader, the deleted savepoint was registered again. That needs no lost log, and an erasure would then name a savepoint that is gone.
To tell the two apart, the record must name the leader that wrote each revision. Even then, an erasure before the late nodes return would miss the savepoint, so only intersecting quorums close the bug.
The job's own quorum does not suffice, by reading: the record has one revision, which a change for another job or a node also raises, and a deleted job keeps its savepoints but has no quorum.
