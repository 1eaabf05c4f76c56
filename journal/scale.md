# 500 tasks on separate machines

## Problem

Nothing had run with more than three machines or a replicated Kafka cluster under load. [Scale](../docs/reference/scale.md) describes the virtual
machines and has the final figures. Their network decided most of what follows: a round trip takes 1.1 to 2.4 ms, a lone small
message costs each side 100 to 400 us of CPU time, and a kilobyte about 10 us over both sides. Unless stated, each figure
here is from one run.

## Verifying billions of events

| Option | Outcome |
|---|---|
| `verify --sample` afterwards | Kafka would have to keep about 600 GB for 1.6 billion events. |
| Join input and output as streams | The model's collections would pause the process that measures latency. |
| Compare additive digests of the output and of a model that regenerates the input | Chosen. The model needs no Kafka and may lag. A window's checksum is linear in its aggregates, so each model adds only its own cards. |

The price: a defect is located to one second, and output is read only once. Each generator and model still computes the
partition of every event. A model with a tenth of the partitions processed 4 to 5 million indexes per second, and that of the hot card 2 million.

## Kafka's transactions

Six workers with 10 tasks, six storage nodes and three brokers. Checkpoints took 50 to 80 ms throughout.

| Change, in order | Result |
|---|---|
| Start: 60 partitions, brokers with 2 cores, Kafka's own producer | About 100,000 events/s at most. The sender thread spent half a core on `CONCURRENT_TRANSACTIONS` and `OUT_OF_ORDER_SEQUENCE_NUMBER` retries. |
| The batch producer, and one fetcher per task | About 150,000 events/s. A produce request waited 70 to 120 ms for the followers, and a worker committed 1.3 transactions per second. |
| 12 partitions, brokers with 4 cores, one fetcher per worker, together | 250,000 events/s; p50 470 ms, p99 620 ms; a produce request took 27 to 40 ms |
| Batches of 1 MiB instead of 256 KiB, three replica fetchers, a 2 ms back-off for adding partitions, together | p50 250 to 350 ms, p99 320 to 550 ms; 14 ms |

A transaction is four replications in a row, and a follower's cycle grows with the partitions that it carries. So the full-size
runs have 100 partitions, two per worker, instead of one per task. Changing TCP's congestion control from BBR to CUBIC was a
guess that showed no gain; it stayed on.

## Placement

Shards were dealt to replica sets in turn, so one task's three shards could be on nine nodes, and each worker sent to most
nodes. A new job now gives neighboring tasks the same replica set and the same first replica. With six workers and six storage
nodes, an ordinary worker went from 0.81-0.92 to 0.65-0.75 cores, and its machine from 1.1-1.4 to 0.8-0.9. The flow control
changes below were in the same build, but do not concern such a worker. The old placement was not run at full size.

The planner's greedy passes had depended on that dealing order: from 20 to 21 nodes they now made 289 moves instead of 146. They visit the replica
sets in turn again. A second pass that chose each learner again gained nothing and was dropped.

## A hot card at 100,000 events/s

The hot task was never more than half busy. Four limits followed each other.

| Cap on the card | Cause | Change |
|---|---|---|
| 85,000/s | The partition's reader owned few keys. Its input limit charged the time for reading to those few records and fell to 2,300, and the smallest window throttles all senders. That window was then divided among ten tasks, of which two send. | Reading no longer counts, and only senders share the window. |
| About 95,000/s | The publisher sends one batch per partition and round trip, and 1 MiB is 7,000 scores. `unpublished_bytes` stayed at its limit. | `producer.batch.size=4194304` |
| 80,000/s, with 50 workers | The input limit counts records that wait for storage or for a barrier, which took over 100 ms. | `worker.max-drain-time=400ms`, `worker.pending-record-buffer=64MiB` |
| 90,000/s | With 50 workers, the window shrank and chunks and credit each waited 25 ms, also within one worker. | A task's main sender keeps the whole window, and a busy stream is sent after 4 ms. |

A wrong guess: shrinking every window with only the square root of the worker count. It gave 1.6 MiB, which was still too little, and
raised the memory bound for all senders. With the last change, and storage nodes of 4 instead of 2 cores, the card kept up.

## Faults at full size

The first full-size run (0bf440a with the placement and the first flow control change) verified 1.32 billion events through all
three faults, and showed two stalls.

- **A rebuild stopped output for 23 s.** The lost node's shards had only two other holders, and each learner applied
  `storage.repair-rate` by itself. One source sent 250 MB/s, received nothing, and the job had no quorum. Without checkpoints the
  throttle was then lifted. Learners now divide the rate by the number of learners of their source. Delaying responses at the source
  would have run into the learners' timeout.
- **With a zone cut off, the job did not resume for the 45 s of the cut.** Kafka's clients wait 10 s for a connection, and the
  connector 8 s for an answer. A third of the bootstrap servers were silent, so each attempt failed on some worker. The connection timeout is now 1 s.

The connection timeout removed those failures, but not the stall: in the last run the job still did not resume during a cut of 40 s. When the zone
returned, the check for missing markers stopped the job, and a restart then found nothing wrong. A former leader probably answered with stale
producer state. Neither is fixed.

## Collapse after ten minutes

At 4c1ffc2 the full and the eighth cluster both fell behind for good, 660 and 590 s after their start, with checkpoints of 5 to 16 s that waited for
a storage quorum while the nodes were mostly idle. Their load per node was equal, and the traffic between storage nodes had just risen from 10 to
about 90 MB/s on one of them, so the copying of merged runs is the suspect. First guesses, both wrong, were restarts and Kafka's retention.

What kept them behind is measured: 35% to 99% of each worker's staged bytes were resent. Ten tasks each resent 4 MiB after 150 to 500 ms, over a
link that needed longer than that for the originals. The placement above concentrates this on three links. The timeout now grows with the awaited
bytes. With that, without copies, and once with `worker.epoch-buffer=4MiB`, backlogs were worked off at 3.5 million events/s; the changes were not measured apart.

The next ten-minute run was abandoned. Its hot card ran at 30,000 to 60,000 events/s, with unpublished output near the limit. Restoring the epoch buffer
on that worker, moving the output partition to other brokers and replacing the worker did not help. Starting a flight recording paused the worker
past the failure timeout, and then a load generator's machine was lost. With restarted brokers and default epoch buffers, the card kept up again.

## Large state

With 1,032 shards per node and 450 MiB of `storage.cache`, metadata took 300 to 360 MB, memtables got the minimum, and writes stalled for half of the time.
With 96 shards and 390 MiB, the same nodes kept up with 100,000 events/s until the store reached 19 GB. There, write stalls rose from 4 to 27 s per minute.

## The slowest machine

Each checkpoint waits for all workers. In both full-size clusters, two to four of the 50 workers lost one to two of their four cores
to the hypervisor. `status` named those most often as the ones that a checkpoint waited for. Two were replaced before the measured
phase of the second, which took the median checkpoint from 259 ms in the preload to 180 ms. The load balancer cannot help: it counts records, not
the speed of a machine.
