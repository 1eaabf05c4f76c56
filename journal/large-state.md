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

## What remained after the first round

At 2%, the 0.53 reads are 0.29 for seen cards that are present or expired, 0.05 for holds, 0.05 for transactions, 0.05 false positives, 0.05 on the replica that
gets hedges, and 0.03 for merges and loads. Filters take three quarters of the budget, so the cache holds little but profiles.

- **5% gains little.** An entry enters the cache only when it is read, and stays only if it is read again soon. Holds are read once. Admitting
  writes of small, often read states would save up to 0.05, and the model credits a block cache for frequent merchants with another 0.06.
- **CPU time is 3 times that of unlimited memory.** About 2.4 us of the 10 us difference is in writes, with memtables of 200 KB, which a real node does not have. The rest is
  device reads and filter probes. A batch of 140 keys takes about 2.5 submissions, or 1 us per event, so asynchronous lookups could save about 0.6 us. They were not built.
- **1,032 shards** pay the fixed costs of ten times as many runs and segments.
- **Loading** reached 0.5 GB/s where the device delivers 2. With one thread, half of the time was spent waiting for reads and a quarter copying into new pages.
- Not measured: a cluster under a memory limit, the p99 after the loss of the read replica, and Flink with the same memory.

## Second round: real clusters, and a table cache

### Sizing

The default heap of 1.9 GB did not fit a limited node, and would have hidden a cache of 680 MiB in its "empty" size. `StorageMemory` now divides the limit.
The empty size was first put at 288 MiB, and rose with each real run, because 170,000 events/s need about 190 MiB of buffers whatever the state.

| One node on the scale model, 24 shards | |
|---|---|
| Resident when idle and empty, with the heap touched | 406 MiB, of which 20 are for `storage.cache` |
| After 14 minutes of load, without `storage.cache` and the off-heap budget | 442 MiB; the formula uses 448 |
| Of the 104 MB that are 2% of an estimated 5.2 GB of live bytes | Off-heap 66 MB (1.3%), `storage.cache` 17 MB (0.3%); the rest is free heap and page cache |
| Memtables | 7 to 8 MB in the steady stage; up to 48 MiB of the buffers more in a burst |

At 2 TB with 38 GB, the off-heap budget is 1.7%, so the scale model has a quarter less for filters than the real node.

### What only a cluster showed

| Fault | Cause | Change |
|---|---|---|
| Write stalls for 8 to 25% of the time; all three replicas flushed everything | A shortage ended the wait for a copy. The added flush delayed the runs that the other replicas waited for. | 48 MiB for waiting memtables; no wait ends while flushes queue; a second flush thread (`a3905fbc`; measured only together). No stall at 100,000 events/s. At 170,000, most flushes are still local. |
| Collapse to 2.0 reads per event and half the rate | Hedges were 20% of the reads. A short pause moved all reads to replicas without filters, which then fell behind too. | One hedge per 40 reads, and no avoidance of a node that still answers (`c375713f`). With the row above and larger blocks: 0.78. |
| Out of heap | Flushed memtables waited for the end of a read epoch that lasted seconds. | They are left to the collector beyond one memtable's size. |
| A quarter more stored bytes than expected | In a backlog, partitions diverge in event time, and their windows stay open. | The preload is paced. |

The data file now grows by `fallocate`, because ext4 locks out direct reads during an extending direct write. That is from reasoning, and was not measured alone.

### Designs, each alone

`ScaleModelBenchmark` at half size on copies of one store, in pairs side by side on a busy machine; one run each. Figures are per event.

| Design | Without | With | |
|---|---|---|---|
| Table cache, at about 4.4% | 0.37 block reads; lookups 6.8 us | 0.225; 8.0 us | Kept |
| Table cache, at about 1.7% | 0.55; 9.3 us | 0.51; 10.3 us | |
| Direct I/O only, on top of the next row | 0.41 device reads; lookups 12.5 us, background 3.3 | 0.51; 11.9 and 4.1 | Not kept. Two changed lines: `MIN_WRITE_BYTES = 0`, and `bypassCache` for every batch. |
| Up to four candidate runs per round (`4af5b165`), in consecutive runs | 0.041 submissions, 0.47 reads; 11.0 us | 0.030, 0.51; 12.5 us | Reverted |
| One load per ribbon plane (`449d8c5c`) | 11.1 us | 11.0 us | Reverted: the probes wait for memory |
| Following a surge of lookups, when half as many shards again get reads | 1.45 reads in the first second, 0.98 in the next two | 0.95, 0.81 | Kept; both settle at 0.77 |
| Small states share a table; 1,032 shards, 50 MiB | 0.23 reads; background 5.2 us; stalls 3.3 s | 0.12; 4.8 us; 2.2 s | Kept for large stores only: it cost a cached one 0.6 us in index searches |
| At least 32 KiB of memtable per shard; a local cluster with 1,032 shards in 574 MB | 58 s of stalls per node in 150 s | 23 s | Kept; not enough |

- **Wrong guess: the entry cache was mistuned.** The model's 0.17 at 5% assumes that frequent key ranges are resident; its entry caches reach only 0.23, after most of a
  retention period. A table's rate is known within a second.
- **Tables alone kept the profiles**, in several copies. One hit in 16 now enters the entry cache.
- Asynchronous lookups and a tree per state were not built. Submissions cost about 1 of 10 us, and the model gives a tree per state 0.05 reads.

### What remains

- **Reads at 2% on a cluster** are 0.74 to 0.83, against 0.42 block reads in the replay. The node has 1.3% off the heap instead of 1.7%, and open windows, which the replay omits, take a
  part of it. A local cluster at 1.1% of the stored bytes had 0.41 false positives among 1.0 reads. Each missing filter bit doubles them.
- **CPU time.** The store takes 3.5 times that of unlimited memory. Of its lookups, 35% is in the kernel's direct reads and 30% in ribbon probes, at one cache miss per plane.
  Flushes and merges take nearly four times as long, with small memtables, ribbon construction and cache updates. Interleaved planes would halve the probes, but each change of a filter's size would copy it.
- **The p99 on separate machines** was 223 and 235 ms in the first two intervals of 3 minutes, and 266 to 352 ms in the other five, without a write stall. The cause was not isolated. Partitions
  begin to expire at about that time, and lookups take over half of the device's 50,000 reads per second.
- **The loss of a node** at 70,000 events/s gave a p99 of 27 s before the store followed surges, and 647 ms after, in a younger store. The target is 500 ms.
- **Many shards in little memory.** With 128 MiB of `storage.cache`, 1,032 shards took 8.1 us against 6.3 for 96 near the end of the preload. Real nodes with 1,026 shards in 845 MB stalled
  for half of the time at 170,000 events/s, began log repair, whose pages no budget counts, and ran out of heap. Such nodes now get more heap, and warn below 512 KiB per shard.
  An overloaded local cluster with 1 GiB per node then survived 8 minutes and 2.2 GB, but still stalled for 44% of the time, and its resident size reached the limit.
  Each shard has 15 to 20 runs with a fixed cost, so the real fix is to flush the memtables of many shards as one run.
- **Cached state.** The plan took 0.2 us per event although all filters fitted, and is now skipped. The disk reads that the release lacked were the scrub's. The readers are at 2.7 to 3.1 us,
  against 3.3 for the release, in separate runs; their profile is flat cache misses.

## Where the reads are with 64 shards

The target was 0.5 device reads per event on a cluster with 64 key groups. **It is not met**, and no cluster ran. `ScaleModelBenchmark` at half size, with 8 MiB of heap
and about 2.8 GB of runs, while partitions expire; one run each:

| Off the heap | Block reads per event |
|---|---|
| 24 MiB | 0.77 to 0.84 |
| 31 MiB, the share that the scale model's nodes have | 0.61 |
| 37 MiB | 0.54 |

The last two are from 4 to 8 million events after a restart. Temporary counters divided the 0.61:

| Cause | Reads |
|---|---|
| Seen cards that are present or expired | 0.32 |
| Transactions, holds and profiles that are present | 0.08 |
| False positives on the first replica | 0.09 |
| Hedges | 0.08 |
| Merges, loads and rare cases | 0.04 |

Perfect filters on the first replica would thus leave 0.52. The target needs more of the 2% off the heap, where the scale model has under two thirds of it. That was not changed,
because only a cluster under a memory limit can show that a smaller reserve is safe.
