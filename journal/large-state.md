# Memory at 2% of the data

## Problem

The targets were 0.45 device reads per event at 2% and 0.2 at 5%, 1.6 times the CPU time of unlimited memory, a disk of 1.35 times the live bytes,
1,032 key groups within 15% of 96, and a heap of 2 GB and a start of 30 s at 2 TB. **Several are missed.**

`ScaleModelBenchmark` at half the size of `scale-model.properties`; `docs/internals/lsm-store.md` has the method. Ranges are of six runs, side by side on an idle machine.

| Per event, over three nodes | Block reads | From the device | Lookups, us | Apply and background, us |
|---|---|---|---|---|
| Before (`cbc0f21`), with all 2% as `storage.cache` | 1.33-1.53 | 0.66-0.84 | 12.9-15.8 | 2.3-2.8 |
| 2% | 0.51-0.55 | 0.41-0.45 | 10.0-11.5 | 3.9-4.4 |
| 5% | 0.40-0.44; 0.37 when warm | 0.35-0.38; 0.30 | 8.7-9.6 | 3.6-4.3 |
| Unlimited | 0.43-0.48 | 0 | 3.0-3.6 | 1.5-1.9 |
| Favorite merchants, about 1.6% | 0.66-0.75 | 0.47-0.59 | 10.7-12.0 | 3.6-4.4 |
| 96 shards, heap of 100 MiB | 0.43-0.46 | 0.34-0.38 | 8.0-9.2 | 2.3-2.7 |
| 1,032 shards, likewise | 0.51-0.62 | 0.42-0.53 | 10.1-12.5 | 4.9-5.5 |

The first row is flattered: on a node, only 43% of memory could be `storage.cache`. All limited rows also had 20 to 45 MB of page cache, which is why block reads
are the figure to compare. The replay's hedges for seen cards never find their key, which omits about 0.01 reads.

## Choices

- **Time partitions in the one run list**, not a tree per state. Copies, repair and savepoints all rely on one list of checkpoint spans. The model gives 0.41
  reads for this, 0.36 for a tree per state and 0.32 for tiering alone. With the first version of the replay, the file peaked at 4.07 GB before and 3.39 GB after; the latter run ended with the first expired partitions.
  There are 3.5 to 5 partitions, not the model's 8, because each doubling costs a filter bit.
- **The page cache stays**, instead of direct I/O only. A small store, and scans, have no other cache of blocks. Small stores and flushes also keep Bloom filters,
  which are cheaper to build and needed to read format 3.
- **Ribbon filters are stored by plane**, so any number of bits loads without reading the others. The FastFilter family has fixed widths on the heap, and
  Caffeine has objects for each entry, so neither filters nor cache come from a library.
- **The entry cache has one bucket per page**, which needs no separate hash table and resizes by single pages. It is updated at the flush, not when a segment is applied,
  which keeps it off the apply thread. A replica that caches therefore flushes by itself.
- **Demand is counted per shard and state**, and each run's share is computed. A new run needs no statistics of its own.
- **Pacing** follows the flush rate. A fixed horizon for the backlog would not pace a merge of gigabytes. Its effect on the p99 was not measured alone.

## Single changes

| Change | Without | With |
|---|---|---|
| Load a merged run's filters at once, not at the next plan | 0.84 block reads for lookups | 0.52 |
| Probe ribbon filters in batches | 47% of the lookups' CPU time | About 32% |
| Prefetch the buckets that a flush updates | 30% of the background's CPU time | Its largest part is 3% |
| Four loading threads instead of one, for 23 GB on an overloaded machine | 128 s | 65 s |
| Rebuild a ribbon with 3% more slots if an equation is dependent | False positives of 12 planes: mean 0.058%, worst of 60 0.9% | 0.028%, worst of 300 0.3% |

Ribbon filters, compact indexes and the entry cache were measured only together. A store that fits in memory costs 1% to 4% more than before:
`StoreBenchmark --events 18000000` took 4.39, 6.06 and 10.58 us per event, beside 4.33, 5.88 and 10.16 for `e83daf9` on an overloaded machine. The difference is in flushes and merges.

## What remains

At 2%, the 0.53 reads are 0.29 for seen cards that are present or expired, 0.05 for holds, 0.05 for transactions, 0.05 false positives, 0.05 on the replica that
gets hedges, and 0.03 for merges and loads. Filters take three quarters of the budget, so the cache holds little but profiles.

- **5% gains little.** An entry enters the cache only when it is read, and stays only if it is read again soon. Holds are read once. Admitting
  writes of small, often read states would save up to 0.05, and the model credits a block cache for frequent merchants with another 0.06.
- **CPU time is 3 times that of unlimited memory.** About 2.4 us of the 10 us difference is in writes, with memtables of 200 KB, which a real node does not have. The rest is
  device reads and filter probes. A batch of 140 keys takes about 2.5 submissions, or 1 us per event, so asynchronous lookups could save about 0.6 us. They were not built.
- **1,032 shards** pay the fixed costs of ten times as many runs and segments.
- **Loading** reached 0.5 GB/s where the device delivers 2. With one thread, half of the time was spent waiting for reads and a quarter copying into new pages.
- Not measured: a cluster under a memory limit, the p99 after the loss of the read replica, and Flink with the same memory.
