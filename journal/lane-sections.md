# Sections: remote records through storage

**Problem.** At full size, each worker sent 49 frames per epoch, half of its packets, and each costs 100 to 400 us there. The count grows with the square of the cluster.

All figures are from `benchmarks/simulate` with elastic checkpoints, seed 1 unless stated: the production code on modelled machines, with recorded stalls. Latencies are p50 / p99 in ms.

## Format

| Subject | Rejected | Chosen, and why |
|---|---|---|
| Location | A log per task, as in 0.5.0. A receiver would poll ten shards per sender, and no log has the lane's watermark. | One section per receiver in the lane's first shard. The main loop merges the chunks of a task, and compresses each section alone with LZ4. |
| Version | A field in version 4 | Version 5, inside it. The first epochs of an attempt have sections, but no commit record. |
| Checksum | That of the outbox, which a slice loses | The writer's, per section, with its epoch, sender and receiver |
| Cache | All outboxes on all replicas | Those of the shards that a lane has requested, keyed by log record, so that an aborted epoch cannot match |
| Hand-over | A job-wide switch between frames and pulls | None. A sender keeps its unpushed elements until they commit, and pushes them when an epoch turns out to be aligned. A receiver takes each epoch from the path that starts it first. |

## Credit stays, inside the sections

The design had no credit: the leader would throttle sources when a receiver is 10 s behind. I did not build that. A cursor names whole epochs, so a receiver must run a section in one
epoch. Without a grant, a sender with a backlog would log 30 ms of its own reading speed, whatever the records cost. A logged record cannot be rolled back, and a cut or stop must drain all of them.

So a section carries its writer's grants, at no message. What changes is the wait for which a sender may use a receiver's [buffer](stall-buffers.md): the age of its oldest epoch that this receiver has
not admitted, up to 10 s of work. One stall no longer opens the buffers of all tasks. A sender with a backlog counts only the time until its records arrive, because it would fill any buffer.

## Results

| 50 workers, 6 s after 4 s | Latency | A worker's messages/s: sent; received | Their share of its main loop | Messages/s that a storage node sends |
|---|---|---|---|---|
| Frames | 148 / 236 | 1,377; 1,835 | 9.0% | 899 |
| Pulls only | 145 / **1,185** | 599; 1,062 | 4.3% | 1,119 |
| Pulls, and frames while a grant is exhausted; seeds 1 and 2 | 144 / 233, 145 / 233 | 602; 1,064 | 4.3% | |

The exchange's part fell from 984 frames to 209 requests per second. These runs had 18 epochs per second; at 33, frames would be 1,600, and requests the same.

**Wrong guess:** that the grants' longer round trip would not matter. A limit starts at two records and doubles per round trip. Through storage, the sources started 2 s later, and the hot card's lane
needed over 10 s to catch up. Now a sender that exceeds a grant pushes to that receiver, and asks for frames in return. In the first second, the hot card's p50 is then 415 ms; it was 1,732 ms with pulls only, and 561 ms with frames only.

| 6 workers, shuffled scores, 10 s | Latency | Median of each second's p99 | Exchange messages/s |
|---|---|---|---|
| `aligned` | 172 / 1,101, with one stall | 264 | 157 |
| Frames, and a notice at each commit | 196 / 297 | 295 | 168 |
| Pulls once per epoch, and a notice to the replicas | 225 / 334 | 333 | 203 |

Pulls miss the limit of 1.25 times the aligned p99, and save nothing here. So up to 12 lanes use frames. Whether output depends on remote records is measured, not derived from the graph:
the fraud job's merchants have a sink, but only timers write to it.

At 50 workers with shuffled scores (4 s after 4 s), frames took 26% of a worker's main loop and pulls 10%. Both settled at a p99 of 450 to 500 ms, but pulls started worse: 1,779 against 888 ms in the first second.

## A slow receiver

One of 14 workers was 30 times slower for 4 s, without other stalls.

| | Highest p50 of a second | Latency over 10 s | A source's seconds without credit |
|---|---|---|---|
| Frames | 2,764 | 203 / 3,628 | 4.2 |
| Pulls | 327 | 168 / 3,181 | 1.1 |

The p99 is the slow worker's own cards. The hot card's partition was still throttled, for up to 3 s. My first two runs of this showed almost no effect, because the model redraws each machine's speed and so undid the fault.

## Local recovery

The logged grants count the bytes of a moved lane's former process. So that lane and its peers return to frames, and all other pairs keep pulling. Senders retain their elements until the receiver's
section confirms the cursor. With one of 20 workers killed, a worker then sent 21 frames per second instead of 237; the p99 was 343 against 322 ms.

## Checks

| Check, with two or more lanes forced to pull | Result |
|---|---|
| 350 simulation seeds with Raft commits, and 1,300 with lane commits and cuts, of which 1,050 on code that also pulls with local recovery | Seed 2123 found [a livelock](lane-cuts.md#a-livelock-of-job-wide-epochs). No other violation. The last 300 ran after its fix. |
| `keylane chaos`, 3 workers, 1,500 payments/s: 90 s with a savepoint, and 130 s with kills, pauses, partitions and a wiped disk | Passed |
| A worker's counters in a further run with TLS, over 8 s | No frame, and 272 section requests |
| The scenarios of elastic checkpoints, lanes and local recovery | Eight tests failed. Six need frames to set up or assert their case. One missed its precondition, and was not traced. One aligns through `Long.MAX_VALUE`, and passed with a cap. CI runs them with frames. |

Not measured: pulls on separate machines, and the CPU time of encoding sections on the main loop instead of the task threads.

## Not solved

- A slow key has no buffer, so it throttles its senders as before. Isolating it needs cursors within an epoch, or per task.
- A lane admits sections up to its tasks' limits, about 70 ms of work and three times that for a hot key, and not only one interval.
- Frames remain for job-wide epochs, small clusters, exhausted grants and moved lanes.
