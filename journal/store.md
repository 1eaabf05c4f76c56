# The local store

## Problem

An event of the fraud job makes 2.8 writes on each of three replicas, 1.1 read hits and 0.9 misses. The rest of the
system needs about 6 us per event, so the goal for the store was 5 us: 0.4 per write, 1.5 per hit and 0.2 per miss.
**The goal is missed**: the store takes 8.7 to 13.3 us. RocksDB takes about 90.

All figures come from `StoreBenchmark` on a virtual machine with a load average of 10 to 90 on 32 cores. One binary gave
6.1, 6.7 and 8.0 us in three runs, so differences under about 30% mean little unless the ranges are apart.

## RocksDB against a purpose-built store

Commit 9b8c56d has both stores and the option `--store`. One run each, at the same time, with 30 million preloaded entries and
680 MiB. These early runs had no huge pages, and included the JIT compiler's CPU.

| Store | Events | Write | Hit | Miss | Per event | Write amplification | Longest apply of a checkpoint |
|---|---|---|---|---|---|---|---|
| RocksDB, leveled | 9 million | 6.5 us | 24 us | 10.6 us | 91 us | 4.5 | 1.7 s |
| RocksDB, universal | 9 million | 6.3 us | 26 us | 13.7 us | 94 us | 2.9 | 1.3 s |
| Own store, first version | 33 million | 1.24 us | 7.4 us | 1.6 us | 20 us | 1.5 | 63 ms |

RocksDB had two cores and the own store four. RocksDB was read with single `get` calls and written with one batch per
segment. `multiGet`, large sorted batches and file ingestion were not measured. Inserting into its memtable alone took
2.2 us per write, or 18 us per event, and ingestion would need the memtable and the sort that are half of this store.

## Design choices (reasoned, not measured)

- **A tree per shard.** A flush sorts a few hundred kilobytes, a merge needs space for one shard, and deleting a shard
  drops its runs.
- **One data file with extents.** A file per run would need thousands of files and syncs. A file per flush could be
  deleted only when its last shard has been compacted. The price: only the file's end can shrink.
- **Positional reads** (since replaced, see `storage-reads.md`). A read from the page cache costs about 1.8 us in the kernel, a third of a hit. A mapping would
  save most of that while the data fits in memory. But Java 17 has no `madvise`, so faults would read around, and a
  fault on a slow disk blocks safepoints for the whole node.
- **Filters are sized, not paged.** Reading a filter page costs as much as reading the block. With 2% of memory, a hit
  took 1.34 reads and a miss 1.51.
- **Flush the oldest memtable, not all.** A memtable then reaches twice its share of the budget.
- **Snapshots hold runs only.** A snapshot that pinned memtables could stall the writer forever.

## Optimizations

The wrong guess was the cost of a cache miss. The estimates assumed 80 ns; the profile suggests 200 ns or more under nested
paging, and a lookup had about twenty dependent ones. Each row removes one change from the nearly final store, at a fifth
of the size (`--cards 2000000 --events 5000000 --cache-mib 160`), in us.

| Change | Figure | Without | With |
|---|---|---|---|
| Lookups take each step in groups of 32 | hit | 3.80, 4.15, 3.79 | 3.11, 2.75, 2.45 |
| | miss | 0.91, 1.03, 0.90 | 0.77, 0.61, 0.55 |
| Memtable indexes sized from the previous memtable | apply | 0.139, 0.136, 0.130 | 0.118, 0.109, 0.097 |
| Prefetch a memtable before its flush (within noise) | background | 0.30, 0.33, 0.33 | 0.34, 0.26, 0.24 |
| Size ratio 8 instead of 5 | write | 0.62, 0.64 | 0.45, 0.37, 0.34 |

The last row is flattered: the run ends just before the first merges at ratio 8. The first version took 13.0 to 13.8 us per
event at this size (4 runs), and this one 6.1 to 8.0. Not measured alone: waking only threads whose condition is true, one
manifest a second instead of four, word-wise key comparison, one table per state, and estimating overwritten bytes by
sampled filter probes instead of merging whenever a shard has doubled.

## What failed

- **Sized indexes caused a 230 ms stall.** After `requestFlush`, 1,024 new indexes were allocated beside the unflushed
  memtables and exceeded the budget. They now start small while the flush is behind, and two full runs had no stall.
- **The memory test failed twice.** Reserving room for the filter that a merge builds did not fix it. Replaced runs kept
  their filters and directories until the next commit; their memory now triggers the commit.
- **The parallel collector** paused for 83 to 222 ms in full collections; G1 for at most 41 ms, at the same CPU.

## Remaining headroom

A flush or merge costs 250 to 400 ns per entry, with a flat profile. Each run adds about 0.1 us to a lookup, which one filter
for all of a shard's runs would save. The largest gains are outside the store: fewer entries per event, and compacting once
instead of on three replicas.
