# Local recovery

**Status:** modelled, not built. It extends [elastic checkpoints](elastic-checkpoints.md).

**Problem.** With elastic checkpoints, the other workers continue while a lost worker's timeout runs. But the next attempt still restarts all of them.

## Options

| Option | Verdict |
|---|---|
| A new attempt that survivors join without closing their tasks | Their open epochs, streams and staged segments all have the old attempt number, which storage fences. |
| Moving single key groups within an attempt | Records in flight would have to be split by key again, and each key group would need its own cursors. |
| **Moving whole tasks** | Chosen. Tasks keep their numbers, partitions and key groups, so no chunk is routed again. |

## Protocol

A **lane** is a set of tasks with one epoch, one output stream, one log and one row of cursors. Today, each worker has one. Lane numbers are never used again.

1. One Raft entry retires a lane at its committed epoch, and divides its tasks among new lanes on other workers. Each inherits the committed cursors and offsets.
2. Storage fences each shard by the lane that writes it.
3. A new lane commits nothing before the streams of its ancestors are published.
4. A sender keeps its frames until the committed cursors of all live lanes have passed them, and sends them again to each new lane.
5. A receiver reads the committed epochs that it lacks of a retired lane from that lane's log. It admits a lane only after all epochs of its ancestors.
6. A retired lane's last admitted watermark holds until its successors' watermarks are admitted.
7. A lane whose aligned epoch has admitted an uncommitted epoch of a retired lane can never commit. It retires too.

`models/local_recovery.py` checks P1 to P4 and completion, with retired lanes that keep running.
Its 10,000 seeds with 20,965 failures had no violation, and each of its eight simplifications has a counterexample.
It omits replication, flow control, idle partitions, exports and the merging of lanes.

## What building it needs

| Part | Already there | Missing |
|---|---|---|
| Storage | Commits, parents and aborted segments per shard (`ShardLineage`) | The fence and the common commit are per job, and assume one attempt number. So do pins and digests. |
| Coordinator | `EpochSelector` needs only the final epochs of retired lanes. | Lanes in `Attempt`; a commit without a report of each worker; a lead above 2 s |
| Worker | Cursors per sender; a takeover per stream | Several `Attempt`s per process; `PeerStream` releases a frame on its receipt, not on its commit. |

Lanes only split, so their number grows until a handover starts a new attempt.
