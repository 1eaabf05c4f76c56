# state-2: a change outside a job was lost if its two storage nodes started last

**Found by** a model that read the [second fix of state-1](state-1-late-backup.md#second-fix-a-quorum), which also has a failed attempt to merge records.

**How it showed.** Two of four storage nodes synced a savepoint's registration. Two coordinators lost their logs, and these nodes started after the next registration. The first one was gone, so an erasure would miss its savepoint.

**Cause.** Any two nodes confirmed a change of the cluster's record, and any two sufficed for the next. That one had the same revision, and replaced theirs. Deletions and decommissions waited for no report at all.

**Fix** (`RecordQuorum`). Writes still need any two nodes. A leader whose log may lack a change makes none until all holders but one have reported, so the quorums intersect.

- The record names its holders. A node is added once it reports, and removed once it is decommissioned and dead, or lost or decommissioned and without a replica. A decommissioned node without a replica no longer confirms a change.
- A leader with a complete record logs the coordinators' processes. While a majority of them still runs, each later commit is in the log, and no report is needed. So an election or a rolling restart beside a lost zone costs nothing, and the wait outlasts a change of the leader.
- A restored job may need a term offset or a reserved id. These keep the revision during the wait, so that they hide nothing.
- Revisions continue at the last start time of a coordinator. Otherwise the unconfirmed change of the one silent node could hide a confirmed one after a second loss.
- `cluster decommission` of a dead node ends the leader's wait for it.

| Rejected, not built | Why |
|---|---|
| A majority of all nodes, or three fixed holders | Their loss would block each restore on new nodes, even with intact logs. Three holders can lose two while each shard has a quorum. |
| An entry that marks the log as incomplete | The first leader can fail before it commits. An entry that marks it as complete has no such window. |

**Tests.** `tests/repro/coordinator/late_nodes_lose_registration.py --case=survivor` loses the registration on release 0.4.0, and passes now. Seven cases of `LateBackupScenarioTest` failed an assertion without the fix. The two with an empty log threw an exception instead, which was not examined.

**Cost.** After a majority of the coordinators has restarted, two dead storage nodes block savepoints, erasures, imports, new jobs and deletions until an operator starts or decommissions one. A node that had been replaced before the restart does not count.
Each start of a coordinator and each new storage node adds a log entry, and the latter delays the leader's messages by one sync. After an election, these changes wait for a follower's report, sent each 100 ms. The log, its snapshot and `FollowerReport` have new fields.

## Second fix: new nodes confirm nothing at first

A node that joined while the leader reached at most one holder could confirm a change, and the records on the other nodes did not name it. No later leader could know of it.
The leader cannot tell that partition from the loss of the other nodes, so only an operator can.

A new node now becomes a holder in two changes. It is *joining* until two earlier holders have synced the first, and only then counts. While too few of those run, commands name them, and `cluster decommission` ends the wait.

**Cost.** If all storage nodes but one are lost, and their replacements have new names, the restore first needs a decommission of the lost ones. Replacements with the former names need none. Each new node adds one log entry.

**Tests.** `confirmsNoChangeOnNodeThatJoinedDuringOutage`, which was the expected failure, `keepsChangeOfNodeThatJoinedBeforeOutage` and `confirmsChangesOnNewNodesOnceLostOnesAreDecommissioned`.

## What remains

As for a job's commits, a node with an empty or failed disk counts as having reported. So a change is also lost if one of its two nodes loses its disk, and the other starts after the next change.
