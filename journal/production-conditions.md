# A p99 of 250 ms on separate machines

## Problem

The first release met 250 ms only on one machine with an unreplicated broker. On one eighth of the full cluster it had 670 to 1,020 ms, and
nothing told which step took the time. [headline.md](headline.md#release-020-on-separate-machines) has the machines and the final figures.
Each figure here is from one run at 250,000 events/s. Runs of the job were verified. Unless stated, they had 6 or 8 million cards and lasted 60 to 110 s.

## Measuring the phases

| Option | Outcome |
|---|---|
| Wall-clock times from each worker | The hosts' clocks differed by 20 ms, which is more than most phases. |
| Durations on each worker, and their maximum | A worker that gets its trigger late has the *shortest* barrier phase, so the others would be blamed. |
| Count each worker's steps back from the arrival of its acknowledgment at the leader | Chosen. The phases add up to the checkpoint's duration. The acknowledgment's own travel counts as barrier. |

The first version timed the committed epoch. A test with storage answers held for 800 ms then showed 35 ms: after a stall, one commit covers many
epochs, and the newest is fast. A checkpoint now has the phases of its oldest epoch.

## Kafka alone

The relay copies payments to scores without state. An earlier prototype had a p99 of 336 to 560 ms with 60 partitions.

| 60 partitions; each row includes those above | p50 / p99, ms |
|---|---|
| Three brokers, log segments closed every 30 to 100 s, five requests in flight from the generator | 193-253 / 326-496 |
| One request in flight. A broker does not read a connection's next request until it has answered the last, after 15 to 20 ms of replication. | 88-93 / 242-262 |
| CUBIC instead of BBR, and no slow start after idle; other machines | 68-97 / 193-277 |
| No segment is closed | 53-58 / 89-97, and 201 in the first 20 s |
| Six brokers; other machines | 40-46 / 68-95 |

Closing segments is costly because a new segment's two index files are sparse and mapped. These machines read 8 MiB ahead, and the first access to a page of
their memory takes 20 us. The job showed the same stall 22 s into each run, when the first holds expired and their topic got its first records: 0.3 to 0.5 s with
12 partitions, and 0.9 to 1.2 s with 60. With `read_ahead_kb=128` it was gone. The relay was not repeated with that setting and short segments.

Brokers also wrote up to 1.3 GB of page cache within one second. With `vm.dirty_background_bytes` at 16 MiB they write evenly, and the p99 of the publication
phase with 60 partitions was 131 instead of 198 ms; that run also had a newer build. Three brokers exceeded 150 ms whenever they closed segments, and their disks
cannot hold 15 minutes otherwise, so **all later runs have six brokers**.

Wrong guesses: small TCP buffers (a 1 MB burst took 20 to 28 ms with 128 KB and with 4 MB); the followers' fetch timeout (`replica.fetch.wait.max.ms=25` left
the stall at 22 s). CUBIC showed no
gain beyond the noise, and stayed on.

## What each change gained

| Build, in order; 12 partitions | Barrier / drain / staging / commit / publication, median ms | Score p50 / p99, ms | Events per CPU-second |
|---|---|---|---|
| The release's data path, three brokers | 16 / 43 / 22 / 7 / 1,962 | 1,400-3,000 / 4,450 | 21,000 |
| Channels, LZ4 output, six brokers and a 50 ms interval, together | 17 / 42 / 19 / 6 / 223 | 340 / 494-602 | 19,600 |
| Publishing without transactions | 14 / 44 / 21 / 6 / 24 | 164 / 260-354 | 18,700 |
| Shared task threads and 350 timers per epoch, together; other machines | 7 / 35 / 13 / 8 / 21 | 138 / 196-264 | 19,400 |
| The same with 2 threads, a poll interval of 4 ms and 120 key groups; not kept | 9 / 49 / 15 / 8 / 25 | 165 / 219-313 | 20,400 |
| Staging per worker with Zstandard, and timers paced by time | 11 / 38 / 20 / 10 / 26 | 160 / 220-283 | 19,600 |
| Flow controller, paced merges, adaptive interval; 50 million cards, 7 minutes, other machines | 11 / 42 / 18 / 7 / 23 | 149 / 199-228 | 19,300 |

Staging per worker took the bytes that workers send to nodes from 765 to 420 per event. Its run was slower in every phase, also in those that it
does not touch, so the machines probably were. Closing windows cost 1.55 times the other seconds' p99 before the pacing, and 1.0 to 1.3 times after it.

**Stolen CPU time outweighs most changes.** With 60 partitions, one worker that lost 0.9 of its 4 cores raised the p99 from about 230 to 377 ms, and was the
slowest in nearly all of the slowest checkpoints. The same machine as a broker gave 307 to 324 ms. A worker is excluded only when it is several times slower than that.

## The interval

Noise between runs exceeds most effects, so one build changed a value every 10 s within a run. Figures are medians of the seconds' percentiles.

| Fixed interval, ms | 15 | 22 | 30 | 45 |
|---|---|---|---|---|
| 12 partitions: p50 / p99, ms; cores | 128 / 175; 13.9 | 134 / 180; 12.8 | 140 / 189; 12.1 | 155 / 208; 11.5 |
| 60 partitions | 148 / 203; 14.6 | 152 / 203; 13.5 | 151 / 205; 12.7 | 170 / 228; 11.9 |

Below 30 ms the case with less margin gains nothing, so that is the shortest interval. In the same way, `fetch.max.wait.ms` of 20, 13 and 8 gave a p99 of 185, 184 and
180 ms for 11.9, 12.3 and 12.6 cores with 60 partitions; it stays at 20.

| Rule for `checkpoint.interval=auto` | Outcome |
|---|---|
| 155 ms minus the p90 of the last 100 checkpoints' phases | The p90 is alike on one machine and here, although the tails differ. One machine left 70 ms unused, for 8% of its CPU time. |
| 230 ms minus the p99 of the last 300, with publication counted twice for the input's path (`fa0dc4d`) | 31 to 35 ms here. One machine also ran at 30 ms, because closing windows then made its tail. |
| 100 ms minus twice that p99's excess over 150 ms (`a49a157`) | It oscillated on one machine: 300 checkpoints of 30 ms are shorter than the 10 s between windows. |
| The same over 1,000 checkpoints, with a limit on the change per checkpoint | Chosen. While sources have a backlog the interval is 100 ms. |

## The collector

Earlier runs of 15 minutes missed 250 ms in 4 of 10 intervals. I had wrongly ruled out garbage collection, after a run in which full collections took 60 to 90 ms.
Those were the workers' *second* ones; the first took 190 to 440 ms, and most workers had it within the same 3 minutes. One run of 250 s then had another collector on each worker:

| Worker's collector and heap | Median / longest pause, ms | Process CPU time over the tunnel's, which cancels the machine's speed |
|---|---|---|
| Parallel, 1.2 GB | 5 / 136 | 2.5 |
| G1, 1.2 GB, fixed young generation; no old collection occurred | 7 / 17 | 2.6 |
| The same with `MaxTenuringThreshold=1`; two old collections. **Chosen**, as on storage nodes. | 5 / 13 | 2.8; 2.4 to 3.0 on six workers in another run |
| G1 with a pause target of 15 ms; no old collection occurred | 6 / 12 | 2.8 |
| ZGC, 3 GB, on the hot card's worker | 1 / 2 | 3.1 |
| Shenandoah, 3 GB | 0.2 / 3 | 3.1 |

On one machine, a worker took 15.6 us per event with the parallel collector, 15.1 with G1, and 14.8 without G1's concurrent refinement and with 16 MiB regions (one run each).
Workers defer refinement on JDK 17. ZGC and Shenandoah have no generations there, so their cost grows with the state cache; that was not measured.

## The checker disturbed its runs

- The model ran on the load hosts for the first 100 s, and both first intervals had missed. It now has its own hosts, or runs afterwards.
- At full size, the generator's one thread was 80% busy finding its share. Two more threads now prepare the events. Its heap also filled on a one-partition backlog.
- The generator still delivers only 190,000 to 255,000 events/s to one partition, so a backlog needs a pause of the job.
- The first 10 s of a stage have a p99 of 350 to 410 ms with the relay too, and stay excluded.

## Stolen CPU time

Choosing machines by a short test is of little use: between two periods 12 minutes apart, the stolen time of 50 workers had a correlation of 0.00, that of 48 storage nodes 0.07,
and that of 36 brokers 0.51. The runs below had the first machines that were offered. All were verified.

| Run | p99, ms | Note |
|---|---|---|
| 12 partitions, G1, five times 3 minutes | 199, 209, 197, 193, 202 | |
| The same with 60 | 239, 217, **266**, 245, 242 | A broker lost 0.5 cores, and publication took 59 instead of 34 to 41 ms. |
| 60 partitions, timer bursts spread over 230 ms, two times 1 minute; three runs | **270**, 246; **606**, **647**; 213, 245 | In the second, a worker lost up to 2.4 cores for 20 s. |
| The same with 1 network and 2 I/O threads per broker; two runs | 214, 215; 250, 227 | 9% less broker CPU time, but no clear gain. Not adopted. |
| The same with a fixed interval of 50 ms | **283**, 249 | |
| 60 partitions, bursts spread over 600 ms again, two times 95 s | 186, 198 | No machine lost more than 0.25 cores. |

The final runs at `382871ff` each had one worker machine replaced, and still missed 3 of 10 intervals: 475 ms while a worker lost 1.5 to 2 cores for over a minute, 270 ms from 4 seconds in which one lost up to 1.8, and
254 ms from 20 such seconds. **Open:** such a worker is not slow enough to be excluded, and a handover itself delays about 1% of 3 minutes' events, so exclusion cannot cure the short cases. A coordinator's full collection
takes 120 to 145 ms, and is not fixed either.

Builds of the published figures: `382871ff` for 15 minutes, the slow link and disk, the zone cut and the killed node with large state; `24a7a87e` for the runs of 2 minutes and the power loss; `f1bcb8d8` for the other faults and for large state; `8063d67` for one partition, since the later run was
limited by the generator; `c8fd91d` for full size. At `f1bcb8d8`, the slow link gave 1.19 times the p99, the zone cut a gap of 12.1 s with a failover of 9.0 s, and the killed node, after a whole
retention period, 50,000 of 70,000 events/s with a p99 of 27 s.

## Why the release's p99 doubled

It did not double again: over five times 3 minutes it was 668, 1,024, 815, 750 and 676 ms, while storage CPU time rose steadily from 5.0 to 5.6 cores. In
the last 7 minutes its checkpoints took 81 ms at the median and 142 at p99, as in a 90 s run without merges (80 and 165). A build with phases but without paced merges
had a falling drain (47 to 41 ms) and staging (32 to 19 ms) over 12 minutes. So merges and run copies were not the cause here; the variation is all in publication.
The release's publisher runs near its limit on the hot card's partition, where a slightly slower broker turns into seconds. The likely cause of the earlier doubling is
that brokers began to close and delete segments after some minutes. That run's broker logs are gone, so this is an inference.

## Budget

A round trip takes 2 to 6 ms here, a connection carries about 55 MB/s, and an fsync takes 0.5 ms. Limits are computed from these for a round trip of 3 ms.

| Median, ms | One eighth | Full size | Limit | The limit consists of |
|---|---|---|---|---|
| Producer, replication and fetch of the input, and the watcher's fetch; by subtraction | 30 | | 17 | Half of the 10 ms linger, and four round trips |
| Wait for the trigger | 18 | 16 | 15 | Half of the shortest interval |
| Barrier | 11 | 40 | 5 | Three one-way trips: trigger, barrier, acknowledgment |
| Drain | 42 | 52 | 26 | A read of 10 ms and its hedge, with a round trip each |
| Staging | 18 | 24 | 14 | An injected delay of up to 10 ms, a round trip, an fsync |
| Commit | 7 | 11 | 4 | A round trip and two fsyncs |
| Publication | 23 | 52 | 9 | Two and a half round trips, and 100 KB |
| Sum | 149 | | 90 | |

| CPU time per event, us | One eighth | Limit from unit costs | Where the difference goes |
|---|---|---|---|
| Workers | 27 | 6 | Task rounds are 48% of the profile. Parking and waking threads take 12%, socket writes 6%, Zstandard 6%; the kernel has 25% in all. |
| Storage nodes | 23 | 8 | The main loop (sockets, TLS, decompression, the latency injector) takes 42%, reads 19%, applying 9%, flushes and copies 19%; the kernel has 34%. |
| Coordinators | 1.8 | 0.7 | 30 checkpoints per second |

**Twice the release's events per CPU-second is missed**: in consecutive runs on the same machines, the release had 24,500 and `24a7a87e` 21,400, at a third of the interval.
At 4,200 events/s per task, a round has a few records, and a worker switches context 30,000 times per second. Two designs were tried: one thread per core gave about 3%,
and half as many threads with twice the poll interval 5% more, for 27 ms. During the preload, at twice the rate, the same processes reach 28,000.

## One partition

The hot card's task thread is the limit: it was 78% busy at 110,000 to 150,000 events/s (4.7 us per event), while the source's thread was 40% busy and the fetcher idle.
Its profile had 42% in callbacks, 16% in serializing records, 12% in prefetching and 7% in compressing the outbox. At `8063d67`, with a wider credit and cheaper encodings, it was
82% busy at 170,000 to 225,000 (3.3 us). The target of 400,000 needs 2.3 us.

So a card with 100,000 events/s has little reserve on a machine that slows down. Per minute, the p99 was 231 and 6,259 ms at `8063d67`, 1,401 and 1,147 at `2be52ea`, and 272 and 395 at
`24a7a87e`, where the flow controller keeps that thread busy.

## Large state

Three storage nodes ran the scale model under a memory cgroup, with 24 key groups. The limit rose as the measured size of a long-running empty node did: 320, 384, then 448 MiB.
Failed runs were stopped, and so not verified.

| Build, limit | Outcome |
|---|---|
| 430 MB | 100,000 of 200,000 events/s at 0.6 GB per node: write stalls for a quarter of the time, and half of all reads refused. Each node also had 12,000 major page faults, so later runs have a read-ahead of 128 KiB. |
| `8063d67`, 507 MB | Kept up at 170,000/s until 4.3 GB. Then 2.0 block reads per event, and 45,000 to 60,000/s: workers left a briefly slow replica for cold ones, and each replica flushed by itself. |
| `aa6dc21` and `e4c68d19`, 574 MB | Two of three nodes ran out of heap. The dumps had 112 to 120 MB of flushed memtables, which a long run comparison kept alive. |
| `f1bcb8d8`, 574 MB | Keeps up for a retention period; see [headline.md](headline.md#large-state). I took the first minutes' p99 of 213 ms for the result, but it rose to 266 to 352. Later, disk writes peak at 270 instead of 100 MB/s; the cause was not isolated. |
| `382871ff`, default settings, 845 MB | 20,000 runs per node, write stalls for half of the time, and two nodes out of heap at 2.2 GB |
| Production conditions with 516 shards per node: `2be52ea`, 560 MB, 10 million cards; verified | 150,000 to 210,000 of 250,000/s, with 1.3 device reads per event and a full collection every 2 s |
| The same at `24a7a87e`, 630 MB, 50 million cards | Write stalls during the preload. At 2.8 GB, three of six nodes died, two of them out of heap. The limit left only 20 MB above what 516 shards need. |

A disk here serves about 50,000 reads per second. Production conditions have one purchase per card, so most profiles must come from the disk, and 250,000 events/s need about that many reads per node.

## Full size

| Build | p99 | Mean barrier / drain / staging / commit / publication, ms |
|---|---|---|
| `a712b7d`, 10 minutes | 2.1 to 3.5 s per 3 minutes; 375 to 494 ms without the hot card's load host | 47 / 62 / 30 / 14 / 71 |
| `bdfd278`, with a larger buffer for pending records, 5 minutes | 1.8 s; 461 ms | 51 / 63 / 33 / 15 / 74 |
| `c8fd91d`, with independent sending per broker, a wider credit and rebalancing at 60% load; the first 5 minutes | 432 ms | 51 / 52 / 31 / 19 / 75 |

- **Each phase waits for the slowest of many machines.** About 20 of 50 workers and 23 of 36 brokers lost more than 0.15 cores, and no worker was the slowest for more than a fifth of a phase's time.
  The barrier crosses 2,450 connections, and a worker's main loop is 27 to 35% busy, with 29% of that in socket writes and 10% in compression. A tree of barriers would not remove frames, since merchants' records
  go to all peers anyway. Kafka's leaders were uneven: brokers sent 1 to 50 MB/s. **No design aimed at the barrier or the publication was tried at this size.**
- **A moderately slow worker is not relieved.** From second 390, the worker that read the hot partition lost 1.0 to 1.9 of 4 cores. It was last in nearly every barrier, drain and staging, at
  94, 144 and 148 ms, yet was neither excluded nor rebalanced, and the partition fell 160 s behind.
- Without a zone, 33 workers processed 1.4 million events/s. One worker was last in three quarters of the drain time. Kafka's failover was not timed in that run.
- Two storage nodes and a broker stayed partly cut off after the zone's return, through a fault of the test network. That lasted into the backlog.

## The benchmark's own limits

At full size, even the stateless relay delayed the hot card by 2 s. The generator keeps one request in flight, and a request has one batch per partition. So a partition's rate is at most one batch per round trip.
One generator sent 15 s of events at 119,000 per second to one partition, through a proxy on loopback with a round trip of 80 ms:

| Batch size, three alternating runs | Seconds per run, with about 11 for topic creation and start |
|---|---|
| 256 KiB | 81, 75, 78 |
| 2 MiB (chosen) | 26, 27; the third was not timed |

Shares and Kafka's replicas are now balanced by each partition's expected traffic, and the hot partition gets a share of its own. Neither change was timed on separate machines yet.
