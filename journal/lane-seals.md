# Storage nodes under lanes: commit notices, fences and verification

**Problem.** A replica learned each commit from the leader, and a Raft entry decided it. With [lanes](lanes.md), two acknowledgments decide. So a replica must apply epochs that no directive covers,
and a forgotten fence or a lost segment can now lose published output. The options below were compared by reading the code and by the named tests; none was timed.

## Applying without a directive

A shard waited for a directive behind each epoch, because any might be pinned. The applier has one queue per job, so one such wait delays all lanes of the node.

| Parent of the segment | Rule | Reason |
|---|---|---|
| `JOB_WIDE` | Waits, for at most 1 s | Unchanged |
| `LANE` | No wait | It is never pinned. |
| `CUT` | No wait; a provisional snapshot | The snapshot stays until the directive's *common* commit covers it. The shard's own lead is not enough: the pin appears only when all lanes are recorded. |
| Unknown, after a start | Waits for the first directive | A pin's snapshot flushes the shard, so the stored position is often the pinned one. The first version did not wait, and lost the pin. |
| Unknown, after a copy | The segment's own kind decides | A missed pin costs one replica's scans, and a wait would cost all lanes 1 s. |

The kind must survive a repair and a replay, so it is in the log. Only batches of other kinds than `JOB_WIDE` have the new version 3, so an aligned job writes the same bytes as before.
A lane's commit is not logged: the next request repeats it.

**A wrong guess:** that a snapshot is cheap. It flushes the shard's memtable. Cuts therefore suit pins and stops, but not a periodic use while input flows.

Three other parts took the job's common commit for the present:

| Part | Effect under lanes | Now |
|---|---|---|
| Lag detection | It used a directive's leads only once that directive was 500 ms old and the newest. While one lane stood still, no gap in another became overdue. | `MissingCommits` samples the known commit of each shard that lacks one. |
| Run boundaries and scrubs | They name an epoch just ahead of the last commit, which all replicas would have passed. Each replica would then flush and merge alone. | They start from the highest commit that a writer has announced. |
| "Checkpoints have stopped" | A pause of the directives would give comparisons no lead, so no copy could be verified. | It is decided per shard. |

Each report also listed all shards that were ahead of the last directive, which is now nearly each. It omits those that their lane has committed.

## The tail copy

It is an ordinary repair with a target that is no commit. A repair rotates its peers only after a failure, so half of the copies beside a dead replica waited for the timeout of 1 s.
A lost zone causes both a seal and a dead replica of each shard. So a tail copy skips peers whose reports are overdue.

## Fences after a restart

| Option | Verdict |
|---|---|
| Log the fence before the answer | An old disk forgets it, and a full one could not answer. |
| Take it from the next directive | A deposed leader sends directives too. With this planted bug, `takesNoFencesFromDeposedLeader` violates the promises. |
| Echo the process's incarnation in directives | A node reopens its store within a process, which also drops fences and unsynced segments. |
| **Ask all coordinators, with a random id per opening** | Chosen. Each reports its term, and the leader the fences, once the holders of the job's backup have reported. |

To withhold all acknowledgments until then would cost aligned jobs availability. The kind of the request's own epoch cannot decide either, because an acknowledgment covers all ancestors.
So an unconfirmed node acknowledges a shard only if all its staged segments are `JOB_WIDE`.

**A failure on real processes.** With one coordinator, a job stalled at its first `LANE` epoch. A coordinator reports its term only once a peer's entries or votes have verified it, which never happened without peers.
The simulated log has no such guard. A single coordinator is now verified from its start, and `status` names a replica that waits for its confirmation.

## Verification

The token alone leaves a gap: a new process is unverified until its second epoch, and each copied shard likewise. The confirmed fences also name the job's attempt.
No earlier process can have acknowledged a later one, so all shards are verified for those without a token.

Each place that discards segments was examined:

| Place | Can it drop a segment that its lane has committed? |
|---|---|
| A later attempt's first segment, aborted files | No. Raft has decided that segment's parent. |
| A common commit of a later attempt | Yes, but two other replicas have acknowledged its successors, and its seal has ended. |
| The trimmer, also on a full disk | No. It keeps each file with an epoch after the published one, which is at most the recorded one. |
| Damage, a copy, a suspended import, a shard's deletion | Yes. All begin in `invalidateEntries`, which ends the verification and renews the token. |

## Tests

`LaneCommitTest` and `SealTest` script one node's side. `SealedReplicaScenarioTest` runs three of the model's counterexamples on a whole cluster, each also with its planted bug.
The scenario for a missing fence first passed *with* its bug: the next attempt fenced the whole job a few milliseconds after the seal. It now has no worker for a next attempt.

On real processes, a soak with power losses of ext4 on loop devices ran at `51be1d50`, with two lanes and a file sink. It passed 22 losses, of all nodes, of all storage nodes, or during a repair, with 17 seals.
Two earlier runs prove nothing. With one worker, the job had no lanes. With two, the soak's check for gaps failed once, because it assumed one output stream; the gap was closed at its end. It now gives each gap 30 s.
