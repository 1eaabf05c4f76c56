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
- Seed 720625 of `TaskPropertyTest` fails with and without these changes. It has a slow key, whose rollback that test does not permit.

## Next steps

1. **Codecs**, the largest part: parser, record serializers and JSON output.
2. **Declared lossless serializers.** A task's own immutable records and the values of hot keys would then need no decoding. Decoding the former took 3.5%, and more with their keys.
3. **Reads tracked per request.** `RequestTable` keeps a slot, a latency sample and node health per read. One slot per message, split only at a timeout, would save most of the client's 5%.
4. **The hot partition.** With 95% of the events on one card, parsing and routing take over a quarter of the thread. All their records now leave as chunks, so another thread can run them.
5. **One task structure.** Only the output edge is typed. `ChainedTask` still wraps one `Task` per fragment, and tasks of one worker exchange chunks through the main loop.
6. **One memory pool** with one rollback rule. Not started.
7. **Small rounds.** Renew the young objects per number of records instead of per round, and size the arrays of an epoch from its predecessor.
