# Lookups were older than gateway.max-staleness

**Found by** models' independent tests of consistency and of the gateway.

| Id | Symptom | Cause |
|---|---|---|
| consistency-3 | After a pause, a gateway answered from before it. | Any notice counted as fresh when it arrived, and a view aged only from the arrival of the next. |
| gateway-2 | Beside a deposed leader, it was stale until that leader stepped down. | Nothing confirmed the leader. |
| gateway-11 (lookups-1) | Without a leader, it omitted a completed checkpoint for the whole outage. | Two replicas had staged that checkpoint, and neither had its commit. |

**Fix.** A subscription carries the gateway's clock, and each response repeats it, so time in a socket counts. Each coordinator answers with its Raft term. A view is current as of the
last subscription that its leader and a majority in that term have answered. That is Raft's read index, done by the reader, which already wrote to all coordinators.
A lease from Ratis's heartbeats was rejected: they follow the election timeout, which may exceed the staleness.

Without a confirmed leader, a replica also says whether its result is final: it has committed nothing later, no staged segment has an entry of the selected states, and, if any segment
is staged, no cell can expire. Each committed segment is on one of any two replicas, so two final results hold for all completed checkpoints.
Refusing all keys while any segment is staged was rejected, since that is the normal state after an outage under load. Revealing a checkpoint only once two replicas know its commit would add a round of reports to each lookup.

**Test.** `LookupScenarioTest.readsNoCheckpointFromBeforeOutageOfNotices`, `failsBesideDeposedLeader` and `failsIfTwoReplicasLackCommitOfStagedWrites` each returned the stale result before. `LookupTest.marksResultAsFinalUnlessStagedSegmentHasItsKey`.

The first script for gateway-11 cut two of three storage nodes from the coordinators. Since `e5d7f831`, a commit is announced only after two replicas of shard 0 have synced its backup, so that script
ends without a verdict: no gateway shows the checkpoint until one of the two nodes returns. `tests/repro/coordinator/stale_lookup_without_leader.py` replaces it, with the same timing and verdict.
It cuts two of four nodes, and leaves two replicas of shard 0 connected. A first version cut another pair of nodes, and found no stale answer on 0.4.0.

| Of 160 keys | Stale | Status 503 | Current |
|---|---|---|---|
| 0.4.0, two runs | 33 | 127 | 0 |
| 0.4.0, `--control` | 0 | 160 | 0 |
| With the fix | 0 | 78 | 82 |
| With the fix, `--control` | 0 | 0 | 160 |

A second reader confirmed that the finder's trigger of gateway-11 cannot occur, since no commit is announced with one replica of shard 0, and that the replacement is as strict.

**Cost.** Availability: if the coordinators fail during a checkpoint, its keys get 503 until a leader returns. So do all keys with an expiring entry, and thus all rolling state, because only the coordinators have that checkpoint's watermark.
A gateway that reaches only the leader reads two replicas. Each coordinator sends each gateway 10 small messages per second.

**Open.** The quorum is that of the last known placement (lookups-1), and a missed notice still fails lookups (gateway-12).
