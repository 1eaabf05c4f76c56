# Local recovery

**Status:** built for whole lanes, and off by default (`worker.local-recovery`). It extends [elastic checkpoints](elastic-checkpoints.md).

**Problem.** With elastic checkpoints, the other workers continue while a lost worker's timeout runs. But the next attempt still restarts all of them.

## Options

| Option | Verdict |
|---|---|
| A new attempt that survivors join without closing their tasks | Their open epochs, streams and staged segments all have the old attempt number, which storage fences. |
| Moving single key groups within an attempt | Records in flight would have to be split by key again, and each key group would need its own cursors. |
| **Moving whole tasks** | Chosen. Tasks keep their numbers, partitions and key groups, so no chunk is routed again. |

## The modelled protocol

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

## What was built

The verdict against the first option was a wrong guess. A worker retains its uncommitted segments anyway, so it can stage them again under the next attempt number. Storage then needs no change.

| Rule | Built instead |
|---|---|
| 1 | A **continuation** is an attempt that moves one whole lane to an idle process, or else to a survivor as its **guest**, with its own threads and a quarter of the cache. A returning worker takes the guest. |
| 2 | The job-wide fence. Survivors restage their open epochs, and the moved lane pads its shards. The first commit waits for all lanes, but only for their storage writes. |
| 3 | The moved lane keeps its stream, so it may commit before the takeover. Only the deletion of outboxes waits. |
| 4 to 6 | As modelled |
| 7 | All workers restart. So they do after two simultaneous losses, the loss of a guest's host, and a loss during an aligned epoch or just after a change of leader. |

`LocalRecoveryPlantedBugTest` has a mistake for each simplification of the model. Those of rules 2 and 3 are adapted to the built protocol.

The history first listed a continuation as a new attempt. That broke the takeover rule, because its first checkpoint precedes the output of the logged records.
It now lists it under the continued attempt. A move lists no declined checkpoints, which would have the same attempt and epoch as the next completed ones.

## Before it may be the default

1. Measure `lost-worker` on an idle machine, and run the long fault tests.
2. Divide a lane among several hosts. A host that lags for 30 s now causes a handover of all workers, as does a worker that is added or leaves.
3. Limit a guest's open epochs by its own commit, and count its buffers in the host's heap.
