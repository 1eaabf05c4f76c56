# Flushing and merging once for three replicas

## Problem

Without its readers, the storage tier took about 6.5 us per event, and the goal was 3.5. Flushes were the largest part, and
all three replicas did the same ones. **The goal is missed**: it takes 5.1 to 5.5 us, and 7.1 with continuous
merges. Of that, 1.7 to 1.9 is the main loop, which also admits and answers reads.

## Tuning the flush was not enough

A replay of captured segments (42 bytes per entry, 256 shards, side by side on a shared host), in ns per entry:

| Memtable | Apply | Flush |
|---|---|---|
| One arena, no index (a replica without reads) | 89 | 269 |
| An arena per first key byte, chained index, prefetched append positions (kept) | 138 | 219 |

Without the prefetch, the new apply took 208 against the old 117 in a slower period. The wrong guess was that stores to cold
lines overlap as loads do. What remains of a flush is flat: sorting 31%, encoding 25%, probing filters for tombstones 10%,
the kernel 11%. But its output is only 23 bytes per entry, so copying that had to be cheaper than computing it.

## Options

| Option | Result |
|---|---|
| Each replica flushes and merges; rarely read ones skip the index and defer merges | The earlier design (`74a5b55`). The second replica gets enough hedged reads to build its index anyway. |
| **One replica flushes and merges, the others copy** | Kept (`62897f8`); `storage.copy-runs=false` is the first option without the skipped index. |
| A third replica with only raw segments | Not built. A hedged read would parse about 10,000 entries, and hedges surge exactly when a node fails. |
| Direct I/O for the runs of rarely read replicas | Not built. After a failure, a third of all reads would reach the device at once. |
| Sorting segments on the worker | Not built. A memtable has about 200 segments, and merging those takes as long as the radix sort. |

The headline at 300,000 events/s on an idle 32-core virtual machine, commit `62897f8`, one run each. CPU time of the three
storage nodes in us per event:

| `storage.cache` | 680 MiB | 680 MiB | 340 MiB | 340 MiB |
|---|---|---|---|---|
| Copies | no | yes | no | yes |
| Flush | 2.56 | 0.83 | 2.72 | 2.01 |
| Merge and commit | 0.25 | 0.13 | 2.91 | 1.68 |
| Copying | | 0.52 | | 0.65 |
| Main loop | 1.57 | 1.70 | 1.51 | 1.88 |
| Apply | 1.05 | 0.99 | 1.04 | 1.12 |
| Log | 0.42 | 0.40 | 0.39 | 0.42 |
| Readers | 3.38 | 3.20 | 4.71 | 4.81 |
| All threads | 9.86 | 8.34 | 14.49 | 13.81 |
| p99, ms | 248 | 239 | 248 | 249 |

With 680 MiB, the run ends before most shards merge. With 340 MiB, they merge all the time. The same after the reserve
was fixed (see below), at commit `3bfe5ca`:

| `storage.cache` | 680 MiB | 340 MiB | 340 MiB |
|---|---|---|---|
| Copies | yes | no | yes |
| Flush | 0.82 | 2.98 | 0.95 |
| Merge and commit | 0.36 | 3.05 | 1.04 |
| Copying | 0.59 | | 0.99 |
| Main loop | 1.69 | 1.52 | 1.87 |
| Apply | 0.94 | 1.15 | 0.94 |
| Readers | 3.29 | 4.92 | 4.04 |
| All threads | 8.83 | 15.13 | 11.18 |
| Events per CPU-second of the whole system | 49,400 | 36,500 | 44,400 |
| p99, ms | 229 | 243 | 233 |

That commit also has consumers append to one partition instead of six. Its gain was not measured alone, and is at most 0.2 us.

## Design

- **Runs are interchangeable by span.** Committed changes are the same on all replicas, so a run for the checkpoints
  `(a, b]` can replace any runs and memtable with those two boundaries. Flushes and merges need no separate protocols.
- **Any replica announces the epoch.** If only the producer chose, a replica with less memory could never wait for it.
- **The consumer pulls.** The producer keeps no state, and a slow consumer costs it nothing.
- **Every failure falls back to local work**, and the next agreed epoch aligns the boundaries again.
- **The receiver verifies all checksums.** Otherwise one damaged disk would damage all three replicas.

The price is network traffic, one hash seed for the whole cluster, and that a bug in one merge reaches all replicas.

## What failed

- **A fixed reserve for waiting memtables.** With 340 MiB, filters and indexes leave about 70 MB for memtables. An eighth of
  that held less than the 0.4 s of writes between announcement and copy, so most memtables were flushed locally: the last
  column of the first such table. The reserve now follows the shortages, and the epoch is closer.
- **Giving up when a copy was interrupted.** A merge may consume a run between two of its pages. The consumer then flushed
  locally, and lost the merged run too. It now asks again.
- **Copying is not as cheap as its bytes.** I estimated 2 ns per byte, and it takes about 4 with the main loop's share. A
  byte is copied nine times, and a fifth of the copying thread is the write to the page cache, which a flush also pays.

## Two faults beside snapshot imports

The simulation uses a store in memory, so it could find neither. Both are fixed in `a6d14a4`, and the five cases of
`RunExchangeImportTest` fail without that commit.

**An import blocked the apply thread for 3 s per shard.** A `chaos` run had about 60 s of under-replication and a 26 s output
gap. I suspected consumers that wait for a dead producer, but those fall back at once when memory is short. A thread dump showed
the apply thread in `finishImport`, with the flush thread idle. That method sealed all imported shards, and then waited for each
shard's memtables in turn. Meanwhile a peer's seal notice started a new memtable in a later shard, and the wait included it. Only the
blocked thread could reach the announced epoch, so the timeout had to seal it, and by then the next notices had come. Deleting
several shards had the same fault. Small budgets expose it, because each shard then gets a notice every few seconds. The method now
lists the memtables before its first wait.

| `chaos --set storage.log-flush-size=16MiB`, one run each on overloaded cores | Before | After |
|---|---|---|
| `--seed 1 --faults kill,wipe,rewind,pause`: from the return of the first wiped storage node until healthy | 65.7 s | 4.6 s |
| Loss of one of four storage nodes, two seeds: longest output gap | 387, 341 ms | 489, 334 ms |

**The 26 s gap was not reproduced.** A blocked node serves no reads, so a fault of a second replica during that minute would explain
it, but the files of that run were gone.

**A copy could lose entries, or restore deleted ones.** Reading the code found this. An import that exceeds a memtable has several
runs, which all end at the snapshot's checkpoint `c`. A merge could take the newest of them, or an empty flush could extend it. The
others still claimed `c`, although only a part of that state remained in them. The snapshot's source has a true boundary at `c`. So:

- an importing consumer replaced its merged run by the producer's run from `c` on, and lost the imported entries in it;
- an importing producer dropped a tombstone together with the imported value, and a consumer that copied that run kept its older value.

Runs with the same end now move together (`Shard.moveBoundary`). The model test had imported each shard as one run.

| Also reviewed | Why a copy stays right |
|---|---|
| Another producer, or a wiped or rewound one | A run depends only on the committed changes of its span. The consumer checks both boundaries again when it installs it. |
| Tombstones that the producer drops | Its older runs lack the key, so the key is absent or expired at the span's start on every replica. |
| Expired entries that the producer drops | It uses no watermark after the span's end. |
| Purge | The merge of all runs removes every earlier boundary, and the purge waits for open copies. |
| Deleted shards and jobs | A copy belongs to the deleted shard object, and is discarded. |

## Remaining headroom

- Apply costs about 90 ns per entry on each replica, mostly cache misses. Consumers need their index only for hedged reads.
- A segment has a fixed cost of roughly 2 us in the apply thread. With 25 ms checkpoints at 100,000 events/s, apply took 3.3 us per
  event on a busy host.
- Merges were not tuned; they are only done less often.

## Flush sharing is removed

This supersedes the above for flushes. Since replicas compare each copy with their own entries, a consumer sorted its memtable anyway.
[Storage CPU time](storage-cpu.md#third-round) has the method; these are one run each, in us per event for three nodes.

| Threads | Copied flushes | Local flushes (`549fc4fe`) |
|---|---|---|
| Flush | 1.23 | 3.13 |
| Copying and comparison; afterwards nearly only the seal notices | 3.26 | 0.34 |
| Main loop | 4.54 | 4.09 |
| Readers, as a control | 4.24 | 4.08 |

A consumer thus paid 1.5 us to avoid a flush of 1.0 to 1.2. The two designs were **not compared on large state**. There, a replica that caches
entries already flushed by itself, and one without filters refused copies whose tombstones it could not check.

Merged runs are still copied, because equal content hashes let a repair skip them. Comparing a flush by a hash that ignores the order was not
built: the profile's remaining costs of a copy add up to about 2.4 us with the one flush, which would not repay the protocol.
