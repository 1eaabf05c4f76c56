# Reads on a storage node

## Problem

The readers of the three storage nodes took 5 to 7 us per event of the fraud job, for 2.1 key reads, and the main loops
another 1.3 us for them. The goal was 3 us in all. A read that reached the device cost 40 us, and an event needs about one.

The profile of the readers: positional reads 44%, index searches 12%, filters 11%, memtables 14%.

## Result

On an idle machine at 300,000 events/s, the readers take 2.9 to 3.0 us per event. **The goal is missed**: the reads' share of
the main loop, about 40% of its 1.5 us, brings the total to about 3.5.

`StoreBenchmark` with the old and the new store side by side on a busy machine, in us:

| Memory | Hit, old | Hit, new | Miss, old | Miss, new |
|---|---|---|---|---|
| All data in the page cache | 3.3 | 1.5 | 0.52 | 0.62 |
| `storage.cache` at 2% of the data, 48 shards, memory cgroup | 70 | 12 | 45 | 3.9 |

A cached miss did not get cheaper there. The benchmark flushes each shard every few seconds, so its filters are interleaved
for less of the time than on a node; that explanation was not verified. With 9% of memory on an idle machine, a hit took
6.0 us for 0.92 device reads, against a goal of 5.

## Limits of the machine

A C program read random ranges of a 2 GiB file on ext4. CPU time is that of the process, in us per read, one run each, on
a virtual machine (AMD EPYC, family 26, Linux 7.3, one virtio disk).

| From the page cache | 512 bytes | 1 KiB |
|---|---|---|
| `pread` | 1.55 | 1.69 |
| io_uring, 64 per call | | 1.70 |
| `pwritev` of 128 mapped ranges to a memory file | 0.34 | 0.36 |
| `process_vm_writev` of 128 mapped ranges to the own process | 0.30 | 0.36 |
| `memcpy` from the mapping, after a pass that touches each range | 0.16 | 0.25 |

| From the device | CPU | Reads per second |
|---|---|---|
| Buffered `pread`, 16 threads | 37 | 40,000 |
| Direct `pread`, 1 and 16 threads | 57, 32 | 5,000, 49,000 |
| Buffered io_uring, 128 per call | 10.2 | 66,000 |
| Direct io_uring with a registered buffer, 16, 64, 256 and 1,024 per call | 7.5, 4.6, 5.4, 13.3 | 36,000 to 66,000 |
| Direct Linux AIO, 128 per call | 5.5 | 54,000 |

So a cached read is expensive because of the page cache lookup, not the system call, and a device read because of the
device notification and the thread's wake-up. The disk ends at about 65,000 reads a second, whatever the method.

An independent load from 2 GiB of memory cost 36 to 48 ns while other work ran, and nothing stayed in the CPU caches across a
sleep of 2 ms. The cost of a lookup is therefore the number of cache lines that it touches.

## Cached reads

Readers' CPU time in us per event, on `standard` at 200,000 events/s, with the cluster on 8 cores of a busy machine.

| Change | Without | With | Comparison |
|---|---|---|---|
| Blocks copied from a mapping by the kernel; filters per state; one batch for all queued requests (77e4bb6, 767076c) | 7.0 | 5.5 | Separate runs |
| Interleaved filters, a dense shard table, 512-byte blocks (1e53013), per key | 2.25 | 1.92, 2.16 | Nodes of one cluster |

On an idle machine at 300,000 events/s (commit ce971c7), with one node of each kind:

| `storage.latency-tick` | Readers, copy by the kernel | Readers, copy in Java | Main loop, writes included |
|---|---|---|---|
| 2 ms | 3.26, 2.91 | 2.74 | 1.50 to 1.61 |
| 4 ms | 2.98, 2.92 | 2.64 | 1.29 to 1.34 |

The first figure of each pair is the first node's, which gets most hedged reads. The longer tick gave 50,700 against 44,200 events
per CPU-second when it ran second, and 48,300 against 51,700 when it ran first: a machine's first run is slower. It stays at 2 ms.

**Copying in Java** saves 6 to 10%, because a pass of independent loads overlaps the page table walks. It was removed. A
page that is evicted after its check would fault inside compiled code, where it blocks every safepoint, and a device error
there ends the process. In the kernel, the same fault blocks one thread and the error shortens one copy.

## Device reads

One store switched at random between three queues for each batch of at least 50 reads, under a memory cgroup. CPU time is
that of the reading thread, for about 340,000 reads each. Commit 77e4bb6 has both AIO and io_uring.

| Queue | us per read |
|---|---|
| Linux AIO | 6.9 |
| Linux AIO with `RWF_NOWAIT`, which skips a search for dirty pages | 5.1, but 19% were refused and would be repeated |
| io_uring with a registered buffer | 6.3, without its kernel worker threads |

AIO was kept. The difference is a tenth at most, and container runtimes commonly refuse io_uring.

## Memory for filters

One filter per run, sized when the run was written, spent two thirds of its memory on shards that the node never reads, and
more on states whose reads always find their key. Filters are now written with 16 bits per key for each state, and folded
in memory according to the sampled queries for absent keys.

That would have broken compaction: without its filter, an older run seems to hold every key, so all data looks overwritten.
Each run now keeps a filter of one key in 64 for this estimate.

## Wrong guesses

- **Batching the system calls would be enough.** io_uring costs as much per cached read as `pread`.
- **Half the block size would halve the copy.** The copy took 11% of the readers with either size, since each range waits for its
  page table walk, and the index search grew from 8 to 12%. Blocks are 1 KiB again.
- **Twice the batch size would share the shards' metadata.** The readers took the same time with a 4 ms tick.
- **Unused filter memory is free.** With 160 MiB for 2 GB of data, filters and indexes took 139 MB and left the memtables
  their minimum. Writes stalled for 8.4 s of the run. With a lower limit for idle filters and larger blocks, metadata took 72 to
  78 MB and writes stalled for under 0.5 s.
- **A page cache check stays true for 2 s.** With 100 MB of page cache, page faults on evicted tables were 15% of the reads'
  CPU time. With checks every 250 ms they were 3%. Checks at that rate cost too much while the data fits: every 2 s already took 5%.
- **New runs lack filters because too little memory is reserved for them.** Halving their filters and sizing the reserve by
  their rate left a miss at 0.83 reads, against 0.86, with 2% of memory. It was not kept.
- **Filters can be loaded one by one.** After a cold start with 11 GB and 12,000 runs per node, an event took 8 device reads
  for 40 s. Loads are now batched, and a round ends after 16,384 of them so that it soon follows demand. That was not timed.

## Not built

- **A hash index from each key to its block.** It would replace about 7 cache lines per lookup with 2 or 3, but takes 4 to 5
  bytes per key, so it helps only while the data is small.
- **Lookups on the main loop**, which would save a wake-up per tick, about 0.25 us per event. One page fault would then delay
  acknowledgments and heartbeats.
- **A row cache.** With 100 million cards and a Zipf exponent of 0.5, the hottest 5% get 22% of the reads.
