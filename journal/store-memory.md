# Metadata against memtables

## Problem

With 100 million cards (11 GB and 1,032 shards per node, `storage.cache=450MiB`), metadata took 300 MB for 12,000 runs, and writes
stalled 30% of the time. The first guess was that filters took too much, and that `MIN_BUSY_RANK` should be four times as high.

## Reproduction at a sixteenth of the size

```sh
java -Xms1g -Xmx1g -Dkeylane.benchmark.shards=66 -Dkeylane.benchmark.checkpoint-events=800 \
  -cp 'benchmarks/micro/target/*:benchmarks/micro/target/lib/*' io.keylane.benchmarks.store.StoreBenchmark \
  --directory /tmp/store-benchmark --cache-mib 28 --cards 6250000 --events 320000 --paced --flush-interval 100000
```

That stands for 128,000 events/s with 100 ms checkpoints. For all runs below, the memtable chunks were set to the 4 KiB of the
full size. Scaled up, the store had 12,400 runs and 264 MB of metadata, close to the report:

| Part | MB | |
|---|---|---|
| Filters | 138 | Idle filters alone may take 118. |
| Indexes | 91 | Their limit. Each new table's index was cached, although a node reads a third of its shards. |
| Run directories | 35 | So the number of runs is not the cause. |

**Writes did not stall.** They did with larger epochs, as a long checkpoint interval or a backlog produces. An epoch is applied at
about 80 ns per entry and flushed at 220 or more, so what exceeds the reserve waits for the flush thread. With epochs 20 times as large, stalls
took 3.9 us per event, which would be 39% of the time at 100,000 events/s. The nodes of the report were not examined, so a flush thread that
waits for the disk may have added to theirs.

## Options

One run each, side by side on overloaded cores, with the data in the page cache. Larger epochs also came at a higher rate, which
gives filters up to 47% of the budget. Memory is not scaled up here.

| Events per epoch; events | Variant | Filters / indexes / all metadata, MB | Stalls, s | Write amplification | Reads per hit / miss |
|---|---|---|---|---|---|
| 800; 320,000 | Before | 8.6 / 5.7 / 16.5 | 0.00 | 2.4 | 1.24 / 0.23 |
| | `MIN_BUSY_RANK` times 4 | 8.0 / 5.7 / 15.8 | 0.01 | 2.5 | 1.33 / 0.28 |
| | Twice the fixed flush reserve | 8.1 / 5.8 / 16.2 | 0.19 | 1.7 | 1.27 / 0.34 |
| | **Evict unused indexes** | 8.9 / 2.3 / 13.4 | 0.00 | 2.2 | 1.26 / 0.34 |
| 8,000; 2 million | Before (ran in a slower period) | 13.0 / 5.9 / 21.6 | 6.7 | 1.9 | 1.21 / 0.23 |
| | **Evict** | 13.5 / 2.6 / 18.6 | 0.7 | 1.7 | 1.13 / 0.16 |
| | Evict, `MIN_BUSY_RANK` times 4 | 11.5 / 2.6 / 16.7 | 0.9 | 1.6 | 1.10 / 0.12 |
| 16,000; 4 million | Before | 13.8 / 5.7 / 22.7 | 15.5 | 2.3 | 1.32 / 0.50 |
| | **Evict** | 13.8 / 2.9 / 19.7 | 7.5 | 1.8 | 1.13 / 0.18 |
| | Adaptive burst reserve | 13.7 / 5.7 / 22.7 | 7.2 | 2.9 | 1.40 / 0.62 |
| | Both | 13.8 / 3.3 / 20.3 | 2.6 | 2.7 | 1.40 / 0.58 |

The runs of the first group are short, so their amplification and reads mostly show which shards had just merged.

- **Evicting unused indexes was kept.** It gives memtables a tenth of the budget, about 50 MB at full size. Larger memtables make
  fewer runs, so reads gain too. It starts when metadata exceeds half of the budget; with the default budget and 10 million cards it takes a third. The benchmark has
  no hedged reads; on a node, those need one more read when their index was evicted.
- **The higher rank was not kept.** It freed 0.6 MB at the realistic rate, where most filters are within the idle limit. It helped a little at five times that rate.
- **The adaptive reserve** (`3a529b8`) doubled after each second with a stall, up to half of the memtable budget. It removed half or more of the
  stalls, but the smaller memtables cost 26 to 52% more written bytes and more reads. Large state is limited by the disk, so it was removed.

Large epochs still stall. A second flush thread would shorten those stalls, and was not built.

## Benchmarks of the store alone

The machines were AMD EPYC virtual machines with JDK 17 and one virtio disk. [The store](../docs/internals/lsm-store.md#measurements) has the commands.

### State larger than memory

`ScaleModelBenchmark` replays the checker's events against one store, as one of three nodes gets them: the writes of all shards, the
lookups of a third, and hedges for another third. Hot cards and windows stay in the workers' caches. Each card has about as many entries as at 30 TB. The store
has 2.55 GB of live bytes, which falls to 2.23 GB as the preload expires. It verifies each value that it reads.

The budgets have the proportions of a node with 2 TB. The page cache was not limited and served the newest small tables, so **block reads** is the figure to expect from the
device. Figures are per event, over three nodes: the median and range of intervals of 5 million events, from 3 million after the preload on. Each row is one run
on a busy machine, so CPU times vary by about 20%. [headline.md](headline.md#large-state) has whole clusters.

| Memory | Heap + off-heap, MiB | Intervals | Block reads | Lookups, us | Writes and merges, us |
|---|---|---|---|---|---|
| Unlimited | 680 | 4 | 0.45, none from the device | 2.4 | 1.3 |
| 4.7% | 12 + 102 | 6 | 0.20 (0.19 to 0.22) | 7.5 | 3.2 |
| 2% | 8 + 41 | 12 | 0.42 (0.41 to 0.46; 0.51 after a restart) | 9.7 | 3.7 |
| 1.7%, with 80% of the events at favorite merchants | 7 + 30 | 5 | 0.61 (0.58 to 0.66) | 12.5 | 3.5 |

The row for 2% covers a whole retention period, without a write stall. Flushes and merges wrote 2.4 bytes per flushed byte. At the end, the runs took 1.24 bytes per
live byte. The file kept its peak of 3.16 GB, which was 1.24 times the live bytes of that time and 1.42 times those at the end.

With 128 + 41 MiB, near the end of the preload, 1,032 shards took 8.1 us and 96 shards 6.3 us.

### Start at 2 TB

`LargeStartBenchmark` opens a store with the synthetic metadata of 2.2 TB in 94 shards, with the default heap budget and 28 GiB off the heap.
It has no lookups, and takes every read from a real file. In one run on an idle machine, with four loading threads:

| | |
|---|---|
| Live heap, without memtables | 420 MB |
| Open for reads and writes after | 1.0 s |
| Filters loaded after 11 s | 13 of 19 GB |
| All 23 GB of filters and indexes loaded after | At most 29.4 s |

The smallest runs of the shards with the most lookups load first. Until a run's filter is loaded, each lookup reads one of its blocks.
