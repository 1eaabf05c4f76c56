# copies-2: no savepoint or export from the last replica (open)

**Found by** a model that tested the [quorum of backups](state-1-late-backup.md#second-fix-a-quorum), which causes it, with `tests/repro/operator/commands_with_one_storage_node.py`.

**Steps.** Kill two of three storage nodes. `savepoint create` and `state export` failed with "did not answer POST /pins within 10000 ms", with and without an election. On 0.4.0, both succeed after an election, and the savepoint restores all counts.

**Cause.** The leader commits one more checkpoint, whose backup then has no quorum. A pin would reveal it. The registration of a savepoint needs two nodes too.

**Change.** A response that waits for a backup fails after 5 s, before the command's timeout, and names the cause and the remedy (`CoordinatorRoleTest.namesMissingBackupBeforeClientTimeout`, which failed without it).
With one lost node started on an empty directory, both commands succeed (`--case=remedy`). The runbook now has that step.

| Considered, not built | Why |
|---|---|
| Reveal the commit if no quorum is alive | The last replica would apply a commit that only it has backed up. If the coordinators then lose their logs and it starts late, that is state-2 again. |
| Pin the previous checkpoint | A new leader lacks its recovery point, and a savepoint's registration would still wait. |
| Confirm a registration with one node | It contradicts the [read quorum](state-2-late-cluster-record.md). Of three nodes, a leader that hears two cannot tell a dead third from a late one with a registration. So either one dead node blocks all savepoints after a restart of the coordinators, or that registration can be lost, and an erasure misses the savepoint. |
| Exports only, of a checkpoint that the last replica has applied | A new leader sends no directive, and so no pin, until two nodes have its record. It does not know whether its predecessor had confirmed that. |

**Test.** `JobBackupTest.failsToConfirmPinWithOneReplica`.
