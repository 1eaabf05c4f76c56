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
| With backpressure alone, one slow device would throttle the job | Below half of its peak rate, a saturated node declares itself degraded. |

- **The node measures the queue, not the client.** A client cannot tell a queue from latency, which more reads in flight overcome. For the same reason, a read behind fewer than 256 others counts as not queued.
- **The limit follows the delay.** A limit of rate times drain time, as for the other queues, would give one slow node of six a queue of six drain times.
- **A target of 30 ms was too short.** Input arrives in bursts. With a backlog, the limit swung between 230 and 3,900 records, and 1.0 to 1.8 of six cores were idle while the device was below its cap.
- **The hedge on the same node** gains most from injected latency, which is drawn per read. On a real device it helps where a batch waits for another key's slow block; that was not measured.
