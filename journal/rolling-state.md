# Rolling state

## Problem

Exact aggregates per payment needed `readAll`, which fell to 13,000 records/s at 350 purchases per card.

| Option | Verdict |
|---|---|
| Tiles at fixed resolutions | Not built. All reads can be prefetched, but a card with ten payments would read dozens of absent tiles. |
| A B-tree of partial aggregates per key. One head entry has the latest points, and per window the next points to leave and the merged rest. | Chosen. A quiet card has only the head. A busy one reads a path per 16 records and window. |
| One list of disjoint spans for all windows | Not built. It merges fewer points, but a large sketch per window and record. |

## Sketches

DataSketches 7.0.1 needs an incubator module of Java 17, and 6.2.0 refuses to deserialize on Java 25. Frequent items therefore use the algorithm of 6.2.0 with
their own bytes. Its distinct counters cannot be restored that way, so those are hash4j's UltraLogLog, whose estimate also depends only on the set of items.

## A longer TTL

A longer window needs one. Cells keep the expiry of the first TTL, and the state's watermark stands still for the added time (`TtlHistory`). Storage knows no
states, so it reclaims all of them that much later. A shift per state would have to enter each segment, merge and digest. The first version forgot `lower-watermark`:
the change kept the wrong watermark, and its rollback expired each new entry.

## Measurements

`benchmarks/features`, with verified output: single runs on four cores that other work shared heavily. CPU time is that of the whole process, with start-up,
compilation and JSON. That fixed part is most of the value state's figure, so the ratios flatter rolling state.

| First version, 4 million payments | us per payment |
|---|---|
| One value state, 200,000 cards | 11.3 |
| Ten features over four windows, 10 payments per card and longest window | 18.3 |
| The same with 10,000 | 61.0 |

With 10,000, speculative runs had 47% of the samples. They now merge nothing. Sketches went from 512 to 256 registers, tokens from a sorted array to a hash table, and
the variance lost its division per point. These changes were not timed apart.

## A state that an upgrade adds

It started empty, but `isComplete()` was true. The catalog now stores the highest event time that it has missed, and values are complete once the longest window starts at or after that.
The job's watermark is no such bound, because partitions and records run ahead of it. The bound is the highest partition watermark plus the out-of-orderness plus 1 ms. The first draft had three holes:

| Hole | Fix |
|---|---|
| An export and import lost the mark | The header lists each rolling state. One that an export does not list has missed all input. |
| 0.3.0 stored no out-of-orderness, and an upgrade may lower it | The catalog keeps the highest of all versions. If it has none, the bound is the clock plus 10 minutes, the default limit for an event time. |
| The mark followed the highest partition watermark down, also when an import dropped that source | It is never lowered, and the expiry limit counts as a watermark. After `lower-watermark`, a state can thus be incomplete for longer than necessary. |

Recording the highest event time in each checkpoint would be exact, but would not help with 0.3.0. The bound misses future-dated records, and those above a watermark that was lowered just before the upgrade.

## Against the targets

Three runs with fresh seeds and verified output, two tasks on three or four cores, while other cases used the rest of a 32-core machine. The first run was slower in each case.
Tumbling windows and sessions fire about once per payment here.

| Case | Payments, cards | CPU, us per payment | Target | Result |
|---|---|---|---|---|
| One value state | 6M, 300,000 | 10.3, 9.1, 9.1 | | |
| Rolling, 10 payments per card and longest window | 6M, 300,000 | 22.8, 17.8, 18.1 | 3 times a value state | 2.0 to 2.2 |
| Rolling, 10,000 | 6M, 300 | 30.3, 25.5, 26.1 | The same; 1.5 times the row above | 2.8 to 2.9; 1.3 to 1.4 |
| One card | 3M, 1 | timeout at 60 s, 27.4, 26.1 | 100,000 per second | **72,000**, with start-up |
| Rolling | 1.5M, 75,000 | 29.2, 28.3, 26.1 | | |
| Flink's `OVER` windows, heap state | 1.5M, 75,000 | 103.8, 88.8, 87.6 | Twice the row above | 3.1 to 3.6 |
| One value state | 5M, 200,000 | 10.6, 9.7, 9.6 | | |
| Tumbling | 5M, 200,000 | 26.1, 21.0, 21.3 | 1.5 times a value state | **2.2 to 2.5** |
| Sessions | 5M, 200,000 | 37.5, 31.9, 34.3 | 1.5 times tumbling | **1.4 to 1.6** |
| 30 days, sliding daily | 5M, 100 | 13.2, 9.3, 9.0 | | |
| Sliding hourly, which fires 24 times as often | 5M, 100 | 18.3, 13.3, 13.2 | Equal | **1.4 to 1.5** |
| One value state | 2.7M, 2,000 | 13.3, 9.8, 9.1 | | |
| Four seeks and a map write | 2.7M, 2,000 | 42.5, 31.8, 30.4 | About four point reads | 5 to 7 us more per seek; a point read was not timed apart |

Flink with RocksDB took 1,824 us in one run of 300,000 payments on a busy machine.

Two changes for busy keys gained 2 to 9% of the CPU time with 10,000 payments per window (44.0, 33.8, 30.2 before; 42.9, 30.9, 28.7 after), and 4 to 6% on one card. They were not timed apart:

| Change | Share of one card's profile before |
|---|---|
| An appended leaf extends its ancestors' spans, instead of merging 16 children per level. The root has no span. | 10% |
| A cache of sketch estimates, since most records change no register | 5%; 14% with 100 cards |

I expected 15%. What remains grows with the head's roughly 80 points: decoding has 15% of the samples, encoding 9% and merging 23%. The target needs a head that stays decoded between a key's records.
This workload never fills the two longest windows, so a card that is hot for a month costs more.
