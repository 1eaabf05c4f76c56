# A p99 of 250 ms on separate machines

## Problem

The first release met 250 ms only on one machine with an unreplicated broker. On one eighth of the full cluster it had 670 to 1,020 ms, and
nothing told which step took the time. [Performance](../docs/reference/performance.md#separate-machines) has the machines and the final figures.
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

A fixed 50 ms left a p99 of 234 ms with 60 partitions, and it costs CPU time on one machine, where 100 ms is enough. So `checkpoint.interval=auto` is 155 ms minus the p90
of the last 100 checkpoints' phases, between 30 and 100 ms. It settles at 30 to 40 ms on these machines. If the median exceeds 250 ms, more checkpoints cannot
meet the target, and it returns to 50 ms. The rule spends any slack on CPU time: without injected storage latency the p99 stays near 220 ms. It was not compared
with a fixed 30 ms on the same machines.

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

**Twice the release's events per CPU-second is missed**: the same machines gave 20,000 to 21,500 for the release and 18,700 to 19,400 now, at a third of the interval.
At 4,200 events/s per task, a round has a few records, and a worker switches context 30,000 times per second. Two designs were tried: one thread per core gave about 3%,
and half as many threads with twice the poll interval 5% more, for 27 ms. During the preload, at twice the rate, the same processes reach 28,000.

## Full size

Both runs used default settings and verified 1.6 billion events. The hot card's model did not keep up on its load host, and ran on a machine of its own.

| Build | Hot card's p99 | p99 of the other nine load hosts | Mean barrier / drain / staging / commit / publication, ms |
|---|---|---|---|
| `a712b7d`, 10 minutes | 2.1 to 3.5 s per 3 minutes | 375 to 494 ms | 47 / 62 / 30 / 14 / 71 |
| `bdfd278`, with `worker.pending-record-buffer` at 24 instead of 10 MiB, 5 minutes | 1.8 s | 461 ms | 51 / 63 / 33 / 15 / 74 |

Neither had independent sending per broker (`ec9969d`). Open:

- The barrier takes four times as long as with six workers. Each worker sends and receives one frame per peer and checkpoint, 3,000 per second, on a main loop that
  is 40% busy and also compresses segments. A tree of barriers would not remove them, since merchants' records go to all peers anyway.
- Alone on a backlog, the hot card's worker read 155,000 records/s with 1.4 busy task threads, 5,600 pending records against limits of 40,500, no backpressure from the
  exchange and 1.4 MB unpublished. So the suspects are one saturated task thread and the fetch of one partition. No profile was taken.
- Catch-up fell from 3.5 to 2.4 million events/s against the first release, which had changed settings, another backlog and other machines. This backlog directly
  followed the zone's return, and the generators lagged by 2 to 11 s.
- After the zone cut, output took 25 s to resume, against 12 s on one eighth. The cause is unknown.

## Fifteen minutes

At `98ed13c`, 4 of 10 intervals of 3 minutes exceeded 250 ms, although runs of 6 and 7 minutes at earlier builds had stayed between 199 and 228 ms.

I had wrongly ruled out garbage collection, after an early run in which the workers' full collections took 60 to 90 ms. Those were their *second* ones. The first took 190 to 440 ms,
probably because it touches the collector's bitmaps for the first time. All workers promote at the same rate, so most have it within the same 3 minutes, 9 to 15 minutes into
the run. Four or five such pauses delay more than 1% of those minutes' events. **This is not fixed.**

G1 for workers is the next thing to try. With 6 million cards and a heap of 1.2 GB for 2 minutes, it had a p99 of 204 ms and 22,900 events per CPU-second; the parallel collector had
210 ms and 20,700 on other machines. Neither collected its old generation in that time, so this shows only that G1 is not plainly worse.

The other two misses were the first intervals. In their slow seconds, a load host, broker or storage node lost 0.4 to 1.0 cores, and the checker's model was still running on the load hosts for
the first 100 s.
