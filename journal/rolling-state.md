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
