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
