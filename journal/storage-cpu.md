# The CPU time of storage nodes

## Problem

The three storage nodes took about 14 us per event with 3 million cards, and 23 to 30 us with 10 million. The goal was 8.
**The goal is missed**: the changes below save about a fifth. End-to-end p99 on these machines stayed above 440 ms.

## Method

Each run had a whole cluster on one 8-core virtual machine, and Kafka on another. The same worker code took 15 to 24 us
per event from run to run, so separate runs cannot be compared. Instead, the three storage nodes of one cluster ran
different builds. A figure is one node's CPU time times three, in us per event. The first node also gets about 12% more
reads, through hedging.

## Result

The `standard` workload at full size and 140,000 events/s, from event 5 million to 17.6 million. Two runs; in the second,
the old build was the first node.

| Threads | Before | After |
|---|---|---|
| Readers | 8.5, 9.6 | 7.1, 8.1 |
| Flush | 4.2, 4.7 | 3.8, 4.2 |
| Main loop | 4.0, 4.0 | 4.1, 4.1 |
| Apply | 2.4, 2.5 | 1.1, 1.2 |
| Log | 2.2, 2.5 | 0.7, 0.7 |
| Compaction and commit | 1.0, 0.7 | 0.2, 0.2 |
| Garbage collector and compiler | 1.1, 1.0 | 1.2, 1.2 |
| Process | 23.5, 25.0 | 18.3, 19.9 |
| Longest of the last 25 pauses, ms | 112, 152 | 50, 44 |

The new build had not started to merge in this interval, which flatters it. With 3 million cards and a cache of 160 MiB,
merges run all the time. That run took 27.9 before and 23.2 after, of which compaction and commit were 4.5 and 3.0.

## Options

| Option | Result |
|---|---|
| G1 instead of the parallel collector | No full collections, which took 82 to 565 ms. Most young pauses take 10 to 60 ms on a busy machine, the longest seen 106. About the same CPU time. |
| G1 with a fixed young generation, 8 MiB regions and early promotion | 19.4 against 19.9, and 20.0 against 19.5. Not kept. |
| Direct I/O for the whole blocks of a log append | Log thread 2.3 to 0.7. Replay and repair now read from the device; their slowdown was not measured. |
| Memtable hash index built on demand, without key comparisons, and shards prefetched in groups of 32 | Apply thread 2.4 to 1.2. Searching unindexed memtables adds 2 to 4% to the readers. |
| Filter probes in flat loops; the filters listed in the shard's view | Readers per key: about 5% and 3% less, both within the noise |
| Radix digits from byte ranks; prefetching in the flush | Flush thread about 10% less |
| Merges compare cached key words, and fill the filter in groups | 47 to 35 ns per compacted byte |
| Flush forced at 1.5 GiB of log instead of 1 GiB | The store's own flush comes first. Bytes compacted per event and node by event 17.6 million: 4 against 33 and 63. This mostly postpones merges. |
| Rarely read replicas merge at 20 runs | 71 against 89 compacted bytes per event and node, with the small cache |
| Small merges one at a time | With the small cache, on two machines: 20.7 against 20.8, and an end-to-end p99 of 474 against 456 ms. No gain at this rate. Kept, because all shards become due together, and 12 merging threads would compete with the readers at higher rates. |
| Less inlining | Compiler 1.3 to 0.8 or 0.6; the other threads within the noise |

## Wrong guesses

- **Overlapping the filter probes would make them nearly free.** They were 34% of the readers and still were 29%. On a busy
  host an independent miss costs about 25 ns and not 7, and a lookup queries every run of its shard.
- **Sorting all partitions before writing any was free.** A memtable is larger than the L2 cache, so the writer missed on
  every entry until it prefetched.

## Not built

- **Mapped reads.** `pread` is 35% of the readers, mostly cache misses in the kernel that a mapping could overlap. That gain
  exists only while the data is in the page cache. A device error would also end the process instead of one read, and a
  slow page fault would block safepoints.
- **Fewer copies of segments.** Copying is about a tenth of the main loop. More of it is system calls and wake-ups, which
  depend on the number of requests and ticks.
- **One filter for all runs of a shard.** It needs a new format.

## The young generation

On these virtual machines, the first access to a page can cost 20 us, and G1 kept promoting into regions that it had never
used. One cluster at 170,000 events/s, with different options on each node:

| Options | Collector threads, us per event | Last 12 pauses, ms |
|---|---|---|
| Pause target of 30 ms alone | 1.20 | 36 to 167 |
| Also `-Xmn512m`, tenuring threshold 1, `AlwaysPreTouch` | 0.16 | 1 to 54 |
| Also `-Xmn256m`, tenuring threshold 1, two threads (kept, with up to four threads) | 0.18 | 10 to 51, mostly under 21 |

Padding each group commit to whole blocks replaced three writes with one; it was not measured alone.
[Copying runs](run-copies.md) describes the later work on flushes and merges.

## Work per shard, and the scrub

With 1,024 shards and a short checkpoint interval, a segment has a few entries. At 100,000 events/s the apply thread then took 2.0 us per event,
and work per shard about a third of the main loop's 4.0. Both are cache misses.

The machine had a load average of 50 to 100, so separate runs were useless. A temporary switch changed the variant inside the running nodes every 1.5 s,
in random order. Figures are us per event for all three nodes, with `storage.latency=remote`; each is one run of 45 to 50 s.

| Change | Thread | Without | With | Verdict |
|---|---|---|---|---|
| Repair, reports and merge barriers reuse one check that all shards are current | Main loop | 3.95, 3.61, 4.18 | 3.90, 3.55, 3.71 | Kept, but **no gain is shown**: two of three differences are within the noise. |
| The same with `storage.latency=none` | Main loop | 3.31 | 3.37 | The unchanged workers took 4% more in those periods. |
| Apply all shards every 250 ms, or at once when any read waits | Apply; main loop | 2.13; 3.95 | 1.54; 4.04 | Not kept: a read with a recent floor waits for the whole batch. |
| The same per shard, and never for shards whose reads have recent floors | Apply; main loop | 1.89; 3.71 | 1.66; 3.92 | Not kept |
| The same, also for those shards | Apply; main loop | 1.89; 3.71 | 1.49; 4.03 | Not kept |

I had expected holding segments to halve the apply thread. It does save the misses on a shard's memtable, but by then the segment and its
descriptors have left the caches, so the misses only move.

Two changes were not switched, so they have only profiles. Replica reports are arrays instead of one tagged record per shard: encoding and decoding
of all messages fell from 13.9% to 12.0% of the main loop. The scrub read 8 MiB/s whatever the store's size, which was 4% of a node on separate
machines and 0.35 to 0.9 us per event on one. It now spreads a pass over an hour. **A store above 15 GB gains nothing from that.**

Not built, with estimates from the profile on separate machines: logging segments as they arrive, compressed (1.5% of a node); one timer for the
latency ticks and the socket batches (under 1%); decompressing on the apply thread, which would let a malformed segment into the log.

## Third round

The goal was 5 us per event instead of 11, apart from transport and wake-ups. **It is missed.**

The headline ran at a fifth of its size, on three cores of a busy machine. Each shard then has the memtable and the runs of the full size, but batches of reads are smaller,
and fixed costs weigh five times as much. Merges had barely begun when a run ended. Figures are us per event for three nodes, from async-profiler's CPU samples of the last 60 s.

```sh
benchmarks/run headline --sampled --seed 11 --rate 60000 --seconds 80 --workers 1 --tasks-per-worker 2 \
  --workload-set cards=2000000 --workload-set merchants=40000 --workload-set event_time_rate=40000 \
  --set job.key-groups=208 --set storage.cache=136MiB --set checkpoint.interval=70ms --set worker.state-cache=48MiB
```

| Change | Measured part | Without | With | Comparison | Verdict |
|---|---|---|---|---|---|
| [Local flushes](run-copies.md#flush-sharing-is-removed) | Flush, copying, main loop | 9.03 | 7.56 | One run each | Kept |
| A memtable keeps whole segments, with an open-addressing index | Apply | 1.67 | 1.53, 1.43 | Separate runs | Kept |
| Filter words are loaded in a loop of their own | Filter probes | 0.66 | 0.44 | One run each | Kept |
| Overwritten entries are removed before the sort | Flush | 3.89 | 3.68 | Nodes of one cluster | Kept, but near the noise |
| The run writer copies the previous key in words | Flush | 3.68 | 3.77 | Likewise | Not kept |
| Off-heap hash tables of often read tables (`e161dccf`) | Table lookups and building | 1.97 | 1.35 + 0.61 | One run each | Reverted |
| An append evaluates no waiter, and an empty segment only moves the position | Apply, us per segment, with 1,024 shards at 2,000 events/s | 0.93 | 0.60, 0.62 | Nodes of one cluster | Kept |

Alternating runs of the whole round, which also had other changes of the node, such as content hashes in runs:

| Threads | `cc3a654a` | `98162f79` |
|---|---|---|
| Flush and copying | 4.16, 4.24, 4.38 | 3.51, 3.53, 3.90 |
| Readers | 4.10, 4.13, 4.08 | 3.86, 3.74, 3.93 |
| Apply | 1.56, 1.63, 1.60 | 1.46, 1.45, 1.50 |
| Main loop, with transport | 4.46, 4.43, 4.03 | 4.04, 4.02, 4.32 |
| All but the JIT compiler | 16.05, 16.08, 15.94 | 14.68, 14.30, 15.49 |
| All | 18.17, 18.47, 18.23 | 17.11, 16.84, 18.27 |

**Wrong guess: hash tables would save 1.2 us.** A lookup in one touches about five cache lines instead of 25, but they are dependent and on different pages,
whereas those of a block are adjacent. Nearly a third of the building was the kernel's zeroing of new memory.

What remains is flat: a flush takes about 280 ns per entry, of which sorting is a third, and an append 130 ns, of which the index is half.
**A checkpoint's cost still grows with the shards**, by about 2 us per shard and replica, three quarters of it on the main loop. Each shard gets a segment in each epoch, because
its chain, watermark and read floor advance only with one. Omitting empty segments would change the log, recovery and repair.

Not built, with estimates from the profile:

- One complete hash table with values per shard and state, updated by flushes. It would also skip the filters, and save about 1 us while the state fits in memory.
- No memtable index on replicas that get only hedges, which would scan 16-bit tags instead: 0.3 us.

## Profile with elastic checkpoints

One verified run on three saturated cores, with a p99 of 1.5 s. The storage nodes took 15.7 us per event, and the coordinators 3.5.
The shares are of async-profiler's CPU samples over 22 s, from 18 s after the first read. They include almost no merges.

```sh
benchmarks/run headline --sampled --rate 70000 --seconds 45 --workload-set cards=500000 \
  --set storage.cache=160MiB --set checkpoint.mode=elastic
```

| Storage threads | Share | Largest parts, as shares of the whole |
|---|---|---|
| C2 compiler | 51% | |
| Main loop | 25% | Staging 5.2%, socket writes 2.3%, directives 1.9%, message decoding 1.9% |
| Apply | 7.8% | Growing the memtable index 0.9% |
| Flush | 4.1% | |
| Log | 3.4% | |
| Readers | 2.6% | |
| Coordinator backup | 1.8% | |

**At this rate, compilation takes half of a storage node's CPU time in seconds 18 to 40**: 11 s on the three nodes. No control run shows whether attaching the profiler added to that.
Higher `Tier4InvocationThreshold`, `Tier4CompileThreshold` and `Tier4BackEdgeThreshold` values are not measured yet. They could only reduce the cost of the warm-up.

The coordinators used 0.28 cores, half of it on their main loops. Planning an unchanged placement took about 3% of their time.

## A run of five minutes

A tenth of the headline on three busy cores, so fixed costs and compilation weigh ten times as much. Shares are of the three nodes' CPU samples, in one verified run.

```sh
benchmarks/run headline --sampled --seed 13 --rate 30000 --seconds 300 --workers 1 --tasks-per-worker 2 \
  --workload-set cards=200000 --workload-set merchants=20000 --workload-set event_time_rate=20000 \
  --set job.key-groups=104 --set storage.cache=68MiB --set checkpoint.interval=80ms --set worker.state-cache=24MiB \
  --set storage.log-retention-size=100MiB --set storage.log-flush-size=200MiB
```

| Minute of the process | Main loop | Flush | Readers | Apply | Run copies | Merges | Compilers |
|---|---|---|---|---|---|---|---|
| 2 | 29% | 18% | 14% | 8% | 1% | Under 1% | 20% |
| 4 | 28% | 16% | 15% | 8% | 10% | 3% | 11% |
| 6 | 29% | 17% | 17% | 8% | 8% | 3% | 8% |

Compilation is a warm-up cost of about 19 s per node. At the headline's full size it was 0.8 of 10.3 us per event in the first 40 s. [JVM options](fixed-costs.md#compiler-and-collector-options) do not lower the sum.

**Copying merged runs saves no CPU time.** The comparison merges the local runs anyway, and alone costs each consumer as much as the merge costs the producer. With `storage.copy-runs=false`, a second run without the profiler took 23.6
instead of 24.6 s per node in its last two minutes, while the worker took 1.5% less. The default stays, because repairs and savepoints skip runs with equal content hashes, and their cost without copies was not measured.
The comparison now probes filters without a stream or a copy of the key. That lookup had 1.3% of the samples; the gain was not measured.

**The flush did not respond to tuning.** Three builds replayed the same 10.8 million logged entries in lockstep in one JVM, three times after a warm-up:

| Build | ns per entry |
|---|---|
| Unchanged | 282, 292, 289 |
| Entries prefetched before the sort loads their keys | 273, 279, 277 |
| Also one copy of key suffix and cell, and none of the previous key | 270, 286, 276 |

Neither was kept: the unchanged apply path differed by 5 to 8% between those builds.

## Lookups on the main loop

A batch of keys cost two thread wake-ups, and its keys and results moved between cores. The main loop now reads cached state itself. A temporary switch changed that every 0.7 s in the running nodes,
for 42 s at 80,000 events/s on a million cards, with 1,024 shards and TLS on six busy cores. The output was verified. In us per event for three nodes:

| Threads | Lookups on readers | On the main loop |
|---|---|---|
| Main loop | 6.12 | 8.08 |
| Readers | 3.11 | 0.19 |
| All but the compilers | 15.42 | 14.28 |

At 300,000 events/s on an idle machine, batches are larger and **the gain is within the noise.** Three alternating runs each of `benchmarks/run headline --sampled --seconds 36 --workload-set cards=4000000`:

| | Before | `be59e9e8` |
|---|---|---|
| Storage events per CPU-second | 68,100; 83,200; 88,200 | 76,700; 81,000; 85,900 |
| The same per that of the unchanged workers | 0.99; 1.12; 1.10 | 1.15; 1.15; 1.16 |
| Main loop and readers, us per event | 6.12; 5.39; 5.08 | 5.43; 5.20; 5.01 |
| p99, ms | 230; 167; 160 | 167; 174; 194 |

The rest of the best run was 2.95 us for flushes, 1.86 for apply, 0.43 for the log and 0.66 for the compiler, so **the goal of 6 us is missed** by a factor of two.

The risk is a blocked main loop. `InlineReadPolicy` hands the reads back for a second after any device read, or a batch of over 10 ms, and keeps them below a third of the loop's time.
So an unnoticed eviction blocks the loop for one batch. Scans stay on the readers, because they may sort a memtable. State on the device gains nothing; that needs lookups that can be suspended.

## Flush copies with TLS

A prototype on release 0.5.0, which is not in the repository, lets the second and third replica copy each flushed run and verify it by a sum of entry hashes, without sorting. The guess was that TLS would cost as much as that saves. **It does not.**
Three alternating, verified runs each on an idle machine, of `benchmarks/run headline-tls --sampled --seconds 40 --workload-set cards=4000000 --set job.key-groups=256`:

| | Local flushes | Copies |
|---|---|---|
| Storage events per CPU-second | 76,300; 88,100; 94,500 | 90,200; 97,300; 97,300 |
| The same per that of the unchanged workers | 1.09; 1.17; 1.16 | 1.24; 1.23; 1.22 |
| Flushes and copies, us per event | 4.20; 2.89; 2.62 | 2.12; 1.90; 1.93 |
| Main loop | 3.41; 3.14; 2.88 | 3.64; 3.37; 3.35 |
| p99, ms | 192; 176; 181 | 196; 189; 209 |

That is about 6% of a storage node, or 0.6 us, for a p99 that is about 15 ms higher. It was not built: the runs used loopback, and between zones each copied byte also costs kernel time and traffic. A run on separate machines should decide.
