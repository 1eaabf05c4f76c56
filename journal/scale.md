# 500 tasks on separate machines

## Problem

Nothing had run with more than three machines or a replicated Kafka cluster under load. The [last section](#figures-of-the-first-release) describes the virtual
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

## Figures of the first release

### Machines

All are virtual machines with AMD EPYC cores, 4 GB per core, one 24 GB disk and JDK 17, on shared hosts. Their speed varies by up to a
factor of 2, and some lost half their CPU time to the hypervisor. Traffic passes through tunnels that use the machines' own cores: a round trip
takes 1.1 to 2.4 ms, and a connection carries 37 to 145 MB/s.

| Cluster | Workers | Storage nodes | Coordinators | Kafka brokers | Partitions, key groups |
|---|---|---|---|---|---|
| Full, in three zones | 50 x 4 cores, 10 tasks each | 48 x 4 | 3 x 2 | 21 x 4, three replicas | 100, 1,500 |
| Eighth | 6 x 4, 10 tasks each | 6 x 4 | 3 x 2 | 3 x 4, three replicas | 12, 180 |
| Large state | 3 x 4, 4 tasks each | 3 x 4 | On the workers | 1 x 4 | 12, 96 |

Nodes use TLS, three replicas and the latency profile `remote`; Kafka has no TLS. The workload is `full-size`, with one card and one
merchant at 5% each. Runs follow [Many hosts](../benchmarks/README.md#many-hosts), with `--sample 0.01`. These settings differ from the defaults:

| Where | Settings |
|---|---|
| Nodes of the full and the eighth cluster | `worker.max-drain-time=400ms`, `worker.pending-record-buffer=64MiB`, `storage.repair-rate=40MiB` |
| The job's Kafka properties | `producer.compression.type=lz4`, `producer.batch.size=4194304` |
| Brokers | `num.replica.fetchers=2`, `add.partitions.to.txn.retry.backoff.ms=2`, `broker.session.timeout.ms=5000`, `broker.heartbeat.interval.ms=1000` |
| Linux | `tcp_congestion_control=cubic`, `tcp_slow_start_after_idle=0` |

### Full size

Run A is commit `4c1ffc2`. Run B is the same with the change of `45fdd7e`, and `storage.copy-runs=false`.

| Test | Run | Result | Target | |
|---|---|---|---|---|
| 2 million events/s, seconds 80 to 310 of 640 | A | p50 528 ms, p99 975 ms, p99.9 2.9 s; the hot card 598 ms, 3.9 s, 4.1 s | p99 250 ms | missed |
| The same run after 460 s | A | It fell behind, and failed when Kafka's retention removed input | 10 minutes | missed |
| 2 million events/s for 75 s | B | p50 516 ms, p99 1.5 s, p99.9 2.1 s; the hot card 467, 823, 909 ms | p99 250 ms | missed |
| Events per CPU-second, eighth to full, seconds 80 to 310 | A | 23,515 to 20,302: 86% | 80% | met |
| Catch-up on 104 million events | B | 3.5 million events/s; the hot card's partition took over twice as long, at about 150,000 | 4 million | missed |
| A worker machine is destroyed | B | Gap 2.7 s, and 3.9 s in one partition. Most cards' p99 was as before within 15 s, the hot card's after 48 s. | 3 s; 250 ms | missed |
| A storage machine is destroyed | B | Longest gap 783 ms; p99 1.2 s during the rebuild, which copied 6.1 GB in about 85 s | No wrong result | met |
| A zone is cut off for 40 s, with its brokers | B | Almost no output during the cut. The job then stopped, and resumed when a worker was restarted. | No wrong result | met |
| From 250 to 500 tasks at 1 million events/s, 400 million cards | B | Gap 2.2 s | 2 s | missed |
| The same with 40 million cards | B | Gap 4.7 s: a new worker that shared a machine was declared dead just after the handover | The same gap | missed |
| 1,000 tasks on 100 workers, two or three per machine | B | A backlog was worked off. Idle, a checkpoint took 75 ms (p99 113 ms), 29 ms of the leader's CPU time, and 296 messages to it and 384 from it, heartbeats included. | Checkpoints complete | met |

Run B passed verification of all 1.14 billion events. So did the separate run with 40 million cards and then 1,000 tasks, and an earlier
run of 1.32 billion events through the same three faults. Run A's only defect was the output that it never produced.

| Cores at 2 million events/s (A) | Workers | Storage | Coordinators | Kafka | Generators and watchers |
|---|---|---|---|---|---|
| Processes | 59.4 | 38.5 | 0.6 | 27.5 | 10.0 |
| Whole machines, with the tunnels | 98.0 | 76.5 | 1.8 | 51.7 | |

### Causes of the misses

| Miss | Cause |
|---|---|
| Latency | A checkpoint waits for the slowest of 50 workers: 180 ms at the median and 346 ms at p99, against 73 and 118 ms on the eighth cluster. A replicated transaction needs four replications of 7 to 20 ms each, and waits for the previous one. The eighth cluster had a p99 of 582 ms. Three workers with an unreplicated broker had 238 to 274 ms at 100,000 events/s. |
| Ten minutes | Once a backlog made epochs large, workers resent segments that were still queued: half of all bytes. The eighth cluster collapsed alike. `45fdd7e` corrects this, and run B worked off its backlogs. The likely trigger, the copying of merged runs, is not confirmed, and no ten-minute run has completed since. |
| Catch-up | One worker publishes all scores of the hot card, in one transaction at a time. That reached 150,000 to 190,000 records/s; in an abandoned run it stayed below 100,000 for an unknown reason. The limit of the other partitions was not found: no role was short of cores. |
| Worker loss | 1.5 s is `coordinator.failure-timeout`. The hot card then has little spare capacity with which to catch up. |
| Rescaling | With 400 million cards, the 2.2 s were not broken down. With 40 million, the cause was the false failure. Going from 500 to 1,000 tasks on the same machines under load caused several more, and 11 further attempts, most of which ended with a fenced Kafka producer; output stopped for 17 s. |
| Zone | Why the job did not resume during the cut is unknown. The stop was the check for [missing transaction markers](../docs/guide/kafka.md#sink), 2 s after the zone returned. The restart found no such transaction, so the condition was temporary. |

### State larger than memory

The build is `d3bc8dc` with the changes of `e168c13` to `b0cb6ee`. After the preload, each storage node restarted with an empty page cache in
a memory cgroup of 1,050 MiB, with a heap of 750 MiB and `storage.cache=390MiB`. That is 10% of its stored bytes at the start. The limit stayed
fixed as the state grew. The rate was 100,000 events/s for 20 minutes; figures exclude the first 40 s.

| | 100 million cards | 200,000 cards with 1,000 purchases each |
|---|---|---|
| Stored per node, GB; memory in % of it | 10.8 to 20.8; 10% to 5.3% | 10.9 to 16.1; 10% to 6.8% |
| Events per CPU-second | 12,973 | 15,133 |
| The same on `standard` without a limit, on the same machines | 25,963 | 25,094 |
| Ratio; the target is 70% | **50%, missed** | **60%, missed** |
| First and last 4 minutes; the target is no decline | 13,676 and 12,017, **missed** | 16,575 and 14,062, **missed** |
| Device reads per event | 1.5 to 1.8 | 1.1 to 1.5 |
| p50 / p99, first and last 4 minutes | 251 / 492 ms; then 47 s behind at the end | 206 / 358 ms; 227 / 434 ms |
| Verification | Right up to where it was stopped, after all 20 minutes' scores | Passed |
| Then with 520 MiB and `storage.cache=135MiB` | At 2.6%: 39,000 events/s, 6,383 per CPU-second, 4.4 reads per event | At 3.3%: 33,000 events/s, 5,343 per CPU-second, 6.3 reads per event |

Workers cost the same as on `standard`. Storage nodes took 44 and 53 us per event instead of 14 to 17, or about 24 us more for each device read
on these machines, merges included. A JVM does not fit into 2% of so little state. With 1,032 instead of 96 key groups, both workloads fell behind at once, at
43,000 and 64,000 events/s, because of write stalls.
