# The record path

## Problem

In release 0.3.0, a task thread takes 11.4 us per event of the fraud job in a cluster. A prototype with flat arrays runs the same job code in 4.0 to 4.5 us.
It has no key queues, flow control, hedging or timer firing. [worker-cpu](worker-cpu.md) has the earlier work.

**The changes here close only a small part of that gap.** Pending records and reads are still objects.

## Measurement

`TaskBenchmark` runs two real tasks and the real storage client on one thread in virtual time: 75,000 events/s, a million cards, 32 MiB of cache per task,
reads of 6 ms and checkpoints of 50 ms. It subtracts the CPU time of its generator and storage. It lacks Kafka, JSON output, compression and sleeping, so its figures are below a cluster's.

The machine had no instruction counters and a load average of 40 to 170 on 32 cores. One build took 5.6 to 8.8 us from run to run, so builds were time-sliced on one core with the same fresh seed,
and only their ratio counts. In every such pair, the checksums of all scores were equal. No change was measured in a cluster.

## Profile and roofline

| Share of the thread before the changes | | Phase of the prototype | us |
|---|---|---|---|
| The job's JSON parser | 16% | Parse and route | 1.16 |
| Record and string serializers | 15% | Request state | 0.60 |
| Cache | 19% | Run records, with JSON output | 1.71 |
| Loader, reader and window | 12% | Build segments | 0.07 |
| Executor, context and write set | 12% | Compression | 0.29 |
| Timers; storage client | 6%; 5% | **Total**, beside 6.5 for this code on the same core | **3.83** |

No method of the engine has more than 5%. Parser, serializers and functions alone take over 2 us, which bounds what any change of the engine can reach.

## Changes

| Change | CPU time, in each pair |
|---|---|
| A cache index of one-line buckets, eviction without a pass over the index, pages of 256 KiB | -0.3%, -1.0%, -1.5% |
| Writes of entries that were not read wait for a common prefetch | -0.9%, -1.2%, -1.9%, -3.4% |
| Segments of the exact size, with one copy | -1.4%, -1.7% |
| The running invocation in a young object, against G1's fences; `KeyedExecutor` split | Not alone. With the rows above, -4.8% |
| A reused key queue and readers; timer changes reach their shards in batches | Not separately. -2.3%, and 3,720 to 3,400 allocated bytes |
| A task's own records pass through a chunk | -0.4%. Kept because it removes a second path. With dead letters, they are now decoded twice, like remote ones. |
| A fetch counts in its invocation from its start; `TaskComponents` split | Not alone |

| All changes together | Before, us | CPU time, in each pair | Allocated bytes |
|---|---|---|---|
| Standard | 6.1 to 7.5 | -9.0%, -9.6%, -9.7% | 3,620 to 3,330 |
| `hot_card_share=0.95` | 5.4 to 5.5 | -4.9%, -5.6%, -6.1% | 3,420 to 3,110 |
| A card with 30% that changes every 20,000 events | 5.7 | -6.6% | 3,600 to 3,300 |
| A time jump of 30 s, which expires all holds | 6.2 | -8.1% | 3,770 to 3,460 |
| 12 tasks of 200 events/s, with 24 key groups | about 10 | +4.2%, +0.8%, -1.3% | 6,100 to 6,370 |

In the last row, a round has about two records. It probably pays for renewing the young objects and for the second pass over the segments. That was not profiled. Long histories were not measured.

## In a cluster

These changes and the stall buffers ran alternately with 0.3.0, on a machine of their own with 32 cores: `benchmarks/run headline --sampled --seconds 40 --workload-set cards=2000000`. All six runs passed verification.

| At 300,000 events/s | 0.3.0 | With the changes |
|---|---|---|
| Events per CPU-second | 30,023; 34,475; 31,046 | 31,543; 30,439; 34,623 |
| The same, for the workers alone | 56,316; 64,211; 57,705 | 60,147; 58,579; 65,726 |
| p99, ms | 210; 188; 197 | 193; 217; 183 |
| Seconds that the virtual CPUs waited for the host | 61; 2; 13 | 20; 49; 1 |

**No gain is measurable.** The host's load moves the result by 14%, and 9% of the task thread is about 3% of the total.

## Wrong guesses and failures

| Guess | Experiment, one pair each | Result |
|---|---|---|
| The objects per record cause the gap | `Invocation` and `StateRead` padded to twice their size | +2.2%. Flat arrays would probably gain about as much, so they were not built. |
| Dense pending objects help the hardware prefetcher | The chunk for a task's own records | -0.4% |
| G1's barriers are still expensive | The serial collector | -2.0% |
| The reduced inlining limits cost time | The JVM's defaults | -0.5% |
| Allocation waits for memory | `AllocatePrefetchDistance=512`, two lines | -0.9% |

The remaining cost seems to be instructions, spread over many small steps per read and write.

- The first `SegmentBuilder` created each `Segment`, and so its checksum, before it filled the array. Only the cluster simulation noticed. `TaskCluster` now checks checksums.
- [Seed 720625](#seed-720625) of `TaskPropertyTest` failed with and without these changes.

## A second pass: batches and the cache

### Profiles of worker processes

One worker, sampled for 9 to 20 s on three busy cores that it shared with all other nodes.

| Load | Result |
|---|---|
| 2 tasks, 50,000 events/s | Tasks 10.1 to 11.8 us per event, main loop 2.8. Of the tasks: parsing 12%, output encoding 6%, compression 4%, the storage client 8%, prefetch passes 11%. 98% of the samples were in code of the optimizing compiler. |
| One card with 95% | Of its thread: reading, parsing and routing 30%, bodies 8%, queues and callbacks 53%. So a separate reader gains at most 1.4 times. |
| 50 tasks on 2 threads, 10,000 events/s | Tasks 28 us, main loop 14, compilers 7.6. Most of the tasks' time is in the same steps per record, which miss the processor's cache. |

The exchange's output took 3% of the main loop in the last row, and less in the first. So local tasks still exchange chunks through the main loop, which also owns their credit.

### Changes

Each build ran `TaskBenchmark` in its own process, with 2.5 million cards, 50,000 merchants and 32 MiB per task. After a warm-up, the processes took turns on one core, 15,000 events at a time,
for 25 or 50 turns. Each figure is one such series. All checksums were equal.

| Change, alone | CPU time | Other effects |
|---|---|---|
| One log of pages per state. Eviction takes the log with the fewest hits in its oldest third, per byte. | +5.1% | Reads per event 2.30 to 2.08, after 3 million events |
| `SentBatch` and `FetchBatch`: a cell's arrival changes only arrays, and only a late read gets a slot | -3.4% | |
| A task's own lossless and immutable records are not decoded | -4.5% | 430 fewer allocated bytes |
| The body length in an entry's header; keys and shards in `FetchBatch` | -2.8% | |
| Keys of 8 to 40 bytes are compared as five overlapping words | -1.7% | |
| A tournament tree of shards, no tree for a key's only timer, blocked records in an array | -3.2% with 60% authorizations that expire and windows of 500 ms | |
| The count of due timers is kept until the watermark rises | -3.5% more on that workload | With the row above, -1% to -2.5% for a hot card |

With a single log, the first row's code is no faster and reads 6% more. So its cost is not in the division among states. A read costs a storage node over 1 us, and may need the device, so it was kept.

The first five rows ran against their parent on an idle machine, with 20 cores for the nodes: `--sampled --seconds 15 --workload-set cards=1000000`. Each is **one run**, and all were verified and overloaded.

| Case | Events/s | Tasks, us per event | Reads per event | Storage readers, us per event |
|---|---|---|---|---|
| `hot-key-peak/card` | 224,000 to 242,000 | 8.73 to 8.38 | 0.62 to 0.49 | 1.58 to 0.93 |
| `hot-key-peak/merchant` | 409,000 to 417,000 | 9.47 to 9.48 | 1.22 to 0.86 | 2.06 to 1.81 |
| `headline --rate 800000` | 597,000 to 605,000 | 11.78 to 11.18 | 1.72 to 1.36 | 2.34 to 1.82 |

The hot key has 80% of these events. **Only the reads have clearly fallen.** The workers' total CPU time is within the noise.

### Wrong guesses

- **Time-slicing two processes compares them fairly.** It showed -13% for the JVM's default inlining, and taking turns showed 0%. The process that ends last runs alone.
- **Task threads slow each other down**, since a saturated one takes twice the time of `TaskBenchmark`. Three benchmarks in one process took 6.2 to 6.4 us, and one alone 6.4. Encoding, compression and Kafka explain about 1.5 us of that gap; the rest is unexplained.
- `UseAVX=2`, against stalls after masked stores: +1.5%.

## A third pass: the hot key's thread

### Where the limit is

Single verified runs of `hot-key-peak --sampled --workload-set cards=1000000`, 14 or 18 s of input, on an idle AMD EPYC machine with 32 cores. The hot key has 80% of the events.

| Case | Events/s | The busiest task thread |
|---|---|---|
| One card, whose task also reads its partition | 285,000 | 98% busy |
| `coordinator.rebalance-delay=3s`, so another task reads it | 351,000, with the seconds before the change | 94%, at about 310,000 records/s |
| That, with the JVM's default inlining | 344,000 | 94%; the compiler takes 2.0 instead of 0.8 us per event |
| One merchant, `coordinator.rebalance-delay=3s` | 484,000; about 520,000 after its two changes | Not saturated in the samples |

So the card needs 2.5 instead of 3.2 us per record on a thread that only decodes and runs it. Its profile is as flat as the others: no method has 3%.

### Changes

`TaskBenchmark` was patched to encode scores as JSON for Kafka, and its builds took turns on one core of a busy Intel Xeon machine. Equal builds differed by 0.8 and 2.4%. All checksums were equal.

- **Hot:** 98% of the events on one card, read by another task, without merchants and without the time of reading. 120 turns of 30,000 events.
- **Standard:** 2 million cards. **Small tasks:** 25 tasks of 200 events/s.

| Change, against the row above | Hot | Allocated bytes |
|---|---|---|
| Consecutive records of a key share its objects (`RecentKey`) | -0.9% | -100 |
| The key keeps the storage key of its value state, and a lookup pins a shared one once | -4.8% | -31 |
| Output reserves two bytes for each length, so it is not moved twice; no view for a key's partition | -2.4% | -144 |
| One comparison replaces the limit checks of small effects | -2.1% | |
| Blocked records in a typed array, which is copied for the prefetch without loading a record | -3.6% | -10 |
| An output with one consumer calls it directly | +0.4% | |
| **Product** | **-13%** | -293 |

On the standard workload, the first three rows gave -2.9% and all six -4.1%. On small tasks, all six gave -0.2%.
Those gained 2.9% and 900 bytes from fixed costs: young objects are renewed per 64 invocations instead of several times per round, and an epoch's table of timer changes starts with 64 slots instead of 1,024.

### In a cluster, the gain is within the noise

The changes ran alternately with their parent on the idle machine, with fresh seeds:
`hot-key-peak/card --seconds 18 --set coordinator.rebalance-delay=3s --sampled --workload-set cards=1000000`. All six runs were verified and overloaded.

| | Before | After |
|---|---|---|
| Events/s, 80% on the card | 399,600; 338,000; 386,700 | 405,700; 339,800; 397,300 |
| Task threads, us per event | 6.99; 8.71; 7.51 | 7.03; 8.61; 7.48 |
| Events per CPU-second | 51,900; 44,200; 49,200 | 51,400; 41,700; 50,200 |
| p99, s | 5.6; 9.9; 6.3 | 5.1; 9.4; 5.3 |
| Seconds that the virtual CPUs waited for the host | 2; 33; 1 | 1; 69; 1 |

The pairs differ by 0.5 to 2.7%, not by 13%. Once another task reads its partition, the card runs at about 330,000 events/s on a quiet host, so **400,000 is missed**.
The cause of the difference was not isolated. The processor is another one, and the card's task can also be limited by its 24 MiB of pending records, since its thread was only 94% busy before the changes.
A run with a larger `worker.pending-record-buffer` would tell those apart.

### Wrong guesses

| Guess | Result |
|---|---|
| One-digit numbers in `JsonWriter`, and a fused `writeSizedBytes` | -0.7%, within the noise; not kept |
| Allocation stalls on this processor, so prefetch further | -3.8% with a hot card, then +2.5% on the standard workload |
| Masked vector stores delay the loads of short copies | `UseAVX=2` +1.9%; `ArrayOperationPartialInlineSize=0` +2.6% |
| Many tasks have a few large fixed costs | With 2 workers of 50 tasks, staging takes 9% of the task threads, hot-key sampling 2% and flow control 2%. The rest is the usual steps per record, at a third of their speed. |
| Local chunks should bypass the main loop | The exchange was about a fifth of the main loops there, which is 3% of the workers. Not built. |

The default inlining (-4.6%), the parallel collector (-5.4%) and a young generation of 64 MiB (-3.5%) each helped in one series. They were not adopted, for the compiler's time and the pauses.

## Seed 720625

This seed of `TaskPropertyTest` once did not drain an epoch within 30 simulated minutes. All timers of one key joined that epoch, and each scanned its collection, one entry per 40 ms.
The collection cache had 3,750 bytes, so the view was unloaded, and each scan passed again over the entries that earlier timers had deleted and storage still had.

The seed stopped stalling through other changes, so it proves nothing about that cause. A view now keeps the end of its empty prefix while it has recent writes.
`TaskCollectionTest.doesNotRescanRemovedPrefixOfUnloadedMap` shows the effect: 302 removals of a map's first entry take 302 scans instead of 392. Storage drops the deleted entries at each checkpoint, which limits the difference.

## Next steps

1. **The hot partition.** Find out why the third pass gains so little in a cluster. Separate its reader within seconds instead of 30, which raises its rate by a quarter. Hand the outbox over without a copy (2.7% of that thread).
2. **Many tasks.** The tasks of one thread could share one cache, epoch queue and outbox, so that their batches are large.
3. **One task structure.** Only the output edge is typed. `ChainedTask` still wraps one `Task` per fragment.
4. **One memory pool** with one rollback rule. Not started.
