# Fixed costs

## Problem

An almost idle cluster of the headline's size uses 1.5 cores. The goal is 0.4, and **it is missed**.

## Profile

Three coordinators, three storage nodes and two workers on 3 cores of a busy machine, with 100,000 cards and verified output. Figures are millicores and, after the slash,
voluntary context switches per second, from `/proc` over 12 s in the first minute. Each column is one run.

| Threads | 2,000 events/s, `auto` interval | 20,000 events/s, 100 ms, no hot key |
|---|---|---|
| Coordinators: main loops; all others | 177 / 513; 156 / 944 | 103 / 321; 76 / 446 |
| Storage: main loops | 316 / 1,923 | 238 / 2,236 |
| Storage: apply; log and backup | 81; 75 | 71; 27 |
| Workers: main loops | 165 / 1,430 | 121 / 1,585 |
| Workers: tasks; Kafka fetch and output | 124; 83 | 277; 77 |
| Compilers of storage nodes and workers | 334 | 425 |
| All | 1,673 / 8,457 | 1,604 / 7,449 |

The guess was that wake-ups and system calls dominate. They do not: waiting in epoll and writing to sockets take 9 to 10% of each role's samples in the first run, and decoding messages 2 to 4%.
The cost follows the **rate of checkpoints**: ten times the events cost less in the second run, because `auto` shortens the interval on a busy machine.
Staging, committing and applying a segment for each of 1,024 shards take 26% of the storage nodes. The coordinators' profile is flat, and over a third is in Ratis's threads.

At 10,000 events/s and 100 ms, aligned checkpoints used 1,759 millicores and elastic ones 1,743; their coordinators 252 and 278. These are single runs on saturated cores.

## JVM options

Paired within the second run: one node has the options, and its peer is the control. Seconds of CPU time since the start. None was adopted.

| Options | Node | Compilers | Other threads |
|---|---|---|---|
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`, against recompilations | Worker | 11.2 to 11.9 | 15.2 to 15.3 |
| The same | Storage | 8.3 to 8.4 | 9.4 to 9.7 |
| No loop unrolling, unswitching, peeling, predication or strip mining | Storage | 8.3 to 7.6 | 9.4 to 9.6 |
| Transparent huge pages | Follower | 0.8 to 0.7 | 4.7 to 4.4 |

## Changes

- Injected latency moved into a transport decorator, so that benchmarks schedule reads as production does.
- The applier no longer prefetches the memtables of empty segments. All prefetching was 38% of its thread in the first run.

## Not built

- A segment whose parent is several epochs back, so that an unchanged shard needs none. It changes the chain, repair and the agreed flush epochs, and gains nothing at the headline's rate.
- An interval above 100 ms while the phases leave room under 250 ms. It spends the slack for slow machines.

## Second round

On an idle 32-core machine, `idle --seconds 40` used 1.30 cores in one run: storage nodes 0.54, workers 0.52 and coordinators 0.23.
The compilers took 0.30 of that, and the storage nodes' main loops 0.22.

### The interval stayed at its minimum

The headline with 2 million cards and 12 million events, one run each on that machine, in us per event:

| `checkpoint.interval` | Checkpoints | Storage main loops; apply | Coordinators | Workers | p99, ms |
|---|---|---|---|---|---|
| `auto` | 1,177 | 2.73; 1.73 | 1.40 | 13.4 | 196 |
| 100 ms | 440 | 2.30; 1.37 | 0.89 | 12.9 | 239 |

So a checkpoint costs about 35 ms of CPU time. With `auto`, most seconds had a p99 of 150 to 170 ms, yet the interval stayed near 30 ms. The first three seconds of the load were slow, and
I guessed that they alone held it there, by deciding the 99th percentile of the next 1,000 checkpoints.

Commit `6fa798a5` therefore used the median of the tails of three periods of 12 s, or the latest checkpoint if that was slower, so that a single stall counted only while it lasted.
Alternating runs with fresh seeds and sampled verification; the second build also has the changes that are kept below:

| | Before | With that rule |
|---|---|---|
| Checkpoints | 1,183, 965, 1,020 | 776, 1,063, 1,060 |
| Events per CPU-second | 35,470, 37,752, 41,183 | 40,970, 41,065, 37,280 |
| Storage nodes, us per event | 12.8, 11.7, 10.5 | 10.5, 10.5, 11.6 |
| p99, ms | 210, 179, 181 | 183, 199, 206 |

**No gain is shown, so the rule is reverted.** The first run also paid for the new machine's page faults. In its second and third run, the new rule outlasted the slow start, but the median latency
then fell from 150 to 100 ms and stayed there for 20 s. The likely cause is that the phases grow with the interval: the tail at a long interval selects one that is too short, for two periods.
In its first run it settled near 55 ms, not at the 80 ms that I had predicted. Intervals are inferred from the counts and latencies; they were not recorded.

Untried: `250 ms - tail` instead of twice the excess over 150 ms. By estimate it gives 70 ms and 6% less CPU time on one machine, but 45 ms on separate machines, where 50 ms has missed the p99.
An operator with latency to spare can set `checkpoint.interval=100ms`.

The second build used 1.47 cores in one run of `idle`, on a machine whose next headline run was also slow. So the changes below are visible in profiles, but not in a whole cluster's CPU time.

### Compiler and collector options

Paired nodes in one cluster on three saturated cores: 40,000 events/s for 60 s, 400,000 cards, 208 key groups. Figures are seconds of CPU time, without and with the options: the compilers since
the start, and the other threads in the last 45 s. Equal nodes differ by about 5%. Each row is one run.

| Options | Node | Compilers | Other threads |
|---|---|---|---|
| `Tier4` thresholds 8 times as high | Storage | 14.4 to 9.0 | 9.8 to 11.5 |
| The same | Worker | 20.4 to 12.2 | 16.7 to 19.1 |
| `CompileThresholdScaling=0.2` | Storage | 10.2 to 16.0 | 8.7 to 8.2 |
| The same | Worker | 14.8 to 21.6 | 14.1 to 13.4 |
| `MaxInlineLevel=5`, no recursive inlining | Storage | 14.4 to 13.6 | 9.8 to 10.0 |
| The same | Worker | 16.1 to 15.0 | 13.9 to 13.6 |
| The JVM's default inlining | Storage | 11.1 to 20.0 | 8.6 to 8.1 |
| No tiered compilation | Storage | 11.1 to 9.0 | 8.6 to 10.3 |
| Parallel collector | Storage | 10.2 to 9.8 | 8.7 to 8.6 |
| C2 instead of only C1 | Follower | 2.6 to 10.2 | 1.6 to 1.8 |
| No customized method handles, at 10,000 events/s | Worker | 15.2 to 15.2 | 9.5 to 10.3 |

None was adopted. Higher thresholds leave the main loops in profiled C1 code, which costs more within about two minutes than the compiler saves. Class-data sharing was not tried, because it shortens only
class loading; JDK 17 has no cache of compiled code.

**Adopted: `Tier3BackEdgeThreshold=4000`.** An event loop is one call whose loop the JVM compiles after 60,000 iterations, which takes minutes. In minutes 2 and 3 of one run, those two methods had 1.1% and 1.3% of the samples
of two storage nodes, and 0.2% on the third, which had the option.

### Work per shard, and wake-ups

At 10,000 events/s with 1,032 shards and 60 ms checkpoints, on nodes of one cluster. Figures are ms of profile samples in 40 s unless stated.

| Change | Measured part | Without | With | Verdict |
|---|---|---|---|---|
| A loop prefetches the shards of a stage request | Appending | 470, 487 | 307 | Kept |
| Likewise before a commit | Committing | 264, 232 | 160 | Kept |
| A report visits the shards once instead of three times | Reports | 90, 85 | 48 | Kept |
| The applier prefetches segments and shard objects | Apply thread, in 45 s | 790, 800 | 790 | Not kept |
| The read tick is cancelled when no read is open, and a reader starts only after all sockets were read | Main loop's wake-ups per second | 737 | 723 | Not kept |
| The placement planner orders shards only if one must move | The leader's CPU time over a follower's, in separate runs | 3.2 | 2.8 | Kept |

The guess was that the read tick wakes the main loop 500 times a second. Reads arrive in only about 125 batches per second, and most wake-ups are those of the latency injector.

**A checkpoint's cost still grows with the shards.** Omitting empty segments stays unbuilt: by estimate it saves 0.05 of the idle cluster's cores, and nothing at the headline's rate.
