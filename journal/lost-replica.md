# A lost replica and a saturated device

## Problem

On separate machines, the scale model fell from 100,000 to 19,000 events/s when one of three storage nodes was killed, and had not recovered after two minutes.
A survivor's filters shrank from 50 to 15 MB, and an event took 6 device reads instead of 0.7.

## Reproduction

Half of the scale model on six cores of a busy machine: 31,104 cards, 3.3 GB of files and 537 MB of memory per node, 24 key groups, TLS, 50,000 events/s.
A blkio cgroup capped each node's device reads. Release 0.5.0, one run each:

| Cap, reads/s | After the kill |
|---|---|
| 38,000 | No collapse. Reads per event rose from 0.67 to 0.88, or 20,000 to 25,000 per second and node. |
| 26,000 | After 9 s the rate fell to 0 to 30,000 events/s, and was still there 100 s later, although the input had ended. Filters fell from 28 to 14 MB, cached tables rose from 1 to 13 MB, and a node refused up to 25,000 keys/s. |

**Wrong guess: the lost node's filters do not fit.** They do, at two thirds of the bits. The collapse needs a saturated device, even briefly, and then sustains itself:

1. Nothing limited the reads in flight, so a queue grew to 1 s. The node then refused reads, or was avoided as late.
2. Its reads moved to the other survivor, which lacked their filters and read a block of every run. That one became late too, and the reads moved back.
3. Each move changed the memory plan. A node dropped filters at once, but their pages were free only after all current reads. A metadata load counted as such a read, and
   took seconds on the saturated device. So the next load found no page, and waited for the next plan.
4. Without a filter, each table of a run is read by every lookup in its range. Those false positives counted as demand for the table, so tables took the filters' memory.

## Design

| Cause | Change |
|---|---|
| 1 | A response reports the node's queue delay. `ReadQueueLimit` keeps it at 60 ms. |
| 2 | A saturated node's reads are not hedged, retried or refused, and it is not avoided. |
| 3 | A load holds references to its runs instead of a read epoch, and is repeated every 5 ms while pages are about to become free. |
| 4 | Tables count only hits. No unit test shows this one. |
| A hedge on another replica costs several device reads | A node that has answered later reads gets the hedge itself. |
| Without hedges, the second replica would keep no filter | It counts 1/64 of the demand that it would take over. |
| A surge needed 272 lookups per shard, and its first window began before it | 48 lookups, with the key classes of the whole store as a prior |
| The second replica read about six blocks per lookup for half a second, and its loads queued behind those reads | `Takeovers` raises the demand of all shards of the failed node at once, and lookups wait up to 200 ms for the loads. |
| A node without recent reads counted as late since its last one, so three misses moved the reads on to the third replica | The second of misses starts with the first of them. Silence does not count while another replica has failed. |
| With backpressure alone, one slow device would throttle the job | Below half of its peak rate, a saturated node declares itself degraded. |

- **The node measures the queue, not the client.** A client cannot tell a queue from latency, which more reads in flight overcome. For the same reason, a read behind fewer than 256 others counts as not queued.
- **The limit follows the delay.** A limit of rate times drain time, as for the other queues, would give one slow node of six a queue of six drain times.
- **A target of 30 ms was too short.** Input arrives in bursts. With a backlog, the limit swung between 230 and 3,900 records, and 1.0 to 1.8 of six cores were idle while the device was below its cap.
- **The hedge on the same node** gains most from injected latency, which is drawn per read. On a real device it helps where a batch waits for another key's slow block; that was not measured.

## Results

The same cluster, one run each. The p99 is that of the worst second; without a fault it was 110 to 260 ms.

| Events/s; cap | Fault | Build | Result |
|---|---|---|---|
| 50,000; 26,000 | Kill | 0.5.0 | Collapse, p99 24 s |
| | | Without `Takeovers` | No collapse: 45,000 to 60,000 events/s on saturated cores, with filters of 27 to 30 MB |
| 35,000; 27,000 | Kill | Without `Takeovers` | p99 1,368 ms, normal after 3 s |
| | | All | p99 407 ms, normal after 1 s. Reads per event rose from 0.62 to 0.68. |
| | One cap falls to 2,000 | Degraded after 1 s, without `Takeovers` | p99 3,784 ms. Threads that remembered an old fault of another replica did not leave the node. |
| | | All | p99 806 ms, normal after 4 s |
| | All caps fall to 6,000 for 15 s | Without `Takeovers` | 27,000 events/s at 5,600 to 6,200 reads/s, a queue of at most 92 ms, no refusal or retry. It fell to 21,000 while one node was degraded. The backlog was gone 7 s after the caps. |
| | Kill, and after 5 s a start on an empty disk | All | p99 483 ms at the kill, and at most 280 ms during the rebuild of 3.3 GB in 48 s |

The 87 million events of all these runs passed one sampled verification. The changes of the first four rows of the design were measured only together.

## On separate machines

**Question.** With state 50 times memory, does the job keep up when one of three storage nodes is killed, and during its rebuild? On one machine the nodes share a disk and its page cache, so only
separate machines repeat the run in which 0.5.0 fell to 19,200 events/s. It takes 3 workers and 3 storage nodes.

The whole scale model at 100,000 events/s with aligned checkpoints, on `33310957`: three workers, and three storage nodes with 574 MB of memory and 24 key groups. One run, whose 166 million events passed the sampled verification.
A node was killed after 115 s, and started on an empty disk at 238 s. **The job kept up throughout.**

| | p50 / p99, ms | The worst second's p99 | Device reads per event |
|---|---|---|---|
| Before the kill | 158 / 223 | 350 | 0.47 to 0.58 |
| Two nodes | 177 / 266 | 457, at the kill | 0.79 to 0.83 |
| The rebuild, of about 75 s | 166 / 872 | 1,827 | About 0.75 |
| Afterwards | 160 / 220 | | 0.67 |

**The rebuild misses the limit of 500 ms.** Its spikes, at seconds 250, 291, 301 to 305 and 311 to 313, all fall into samples of 5 s in which the new node finished imports, or into the next one. During the worst, that node made 65,000 device reads for 42,000 keys per second, with a queue of 64 ms,
while the other two had no queue. So an imported shard seems to have served before it had filters: it starts without demand, and is no standby, so nothing delayed its lookups.

Such a shard now gets a typical shard's demand at its import. **Only a unit test shows that; no cluster has run with it.**

## What remains

**The target of 0.45 device reads per event is missed:** 0.47 to 0.69, depending on the age of the partitions. Filters take 24 of 33 MB off the heap, and a third of all events read a present entry anyway.
A node's CPU samples at 50,000 events/s are flat: lookups 31% (direct reads 12%, ribbon probes 6.5%), main loop 24%, flushes 11%, merges 8%, the scrub 4%.

Spreading a lost node's reads over more than two peers was not measured. A survivor of three needed 1.6 to 1.9 times its device reads; with `k` peers that would be about `1 + 1.6 / k`.

**Limits.** A node that starts with a slow device has no peak rate, and throttles the job instead of becoming degraded. A node with 2 TB needs several seconds to load
the first three planes of a sixth of its shards, so its takeover will exceed 500 ms; that was not measured.
