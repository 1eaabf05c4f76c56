# state-1, state-2: a commit was lost if the node with its only backup started last

**Found by** a model's independent test of the core (`tests/repro/coordinator/late_backup_loses_commit.py`), from a lead of `checks/commits.md`.

**How it showed.** One of four storage nodes synced the backup of a commit, whose output was published. All nodes crashed, coordinators lost their logs, and
that node started 12 s after the others. The job had begun an attempt at the previous checkpoint by then, and stayed `FAILED`. Nodes may start in any order.

| Id | Case | Cause |
|---|---|---|
| state-1 | The node has no replica of shard 0. | Since [listed-11](listed-11-commit-without-backup.md), any node may sync a backup, but a restoration waited only for those replicas. |
| state-2 | One coordinator keeps a log that lacks only that commit. | No reported backup was ahead of the log, so the leader began no restoration and waited for nobody. |

**Fix.** A restoration waits for all nodes of the placement. So does a leader whose election had a majority of unverified coordinators, because only then can its log lack a commit.
A decommissioned node without replicas gets no backup and is not awaited. `status` names the wait.

**A wrong guess.** A partition between the coordinators and the replicas did not show it: the replicas learn commits from the worker, so the job fails before its attempt, and resumes with the late node.

**Rejected without building them.** Backups only on the replicas of shard 0: new nodes could then never replace three lost ones. Waiting after each election: a lost zone would stop the job for 30 s.

**Tests.** Four cases of `LateBackupScenarioTest` failed without the fix. `RatisLogTest.mayLackCommitsOnlyAfterRestartOfMajority` covers the new method, and so was not run without it.

**Cost.** After a majority of the coordinators has restarted, a dead storage node delays the job by 30 s, until it is decommissioned.

**What remains** (state-2 in the README).

- The wait ends after 30 s, as before. Without that limit, one dead node would block each cold start.
- A successor of the waiting leader does not know that the log may lack commits (`failsToRestoreCommitOfLateNodeIfLeaderChangesMeanwhile`). That needs a log entry, which was not tried. A restoration waits under any leader.
- A node that has joined but is not yet in the placement can sync a backup, and is not awaited. This was only read.

**A design that is left to try.** Announce a commit only after two nodes have synced it. A new leader already waits for two replicas of shard 0, so one late node could then lose nothing, under any leader.
The barrier also holds each other message, though. With two failed disks, or after an election beside two dead nodes, it would block the directives and deletions that end that fault, so it needs a separate rule for those.
