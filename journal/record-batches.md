# Record batches

## Problem

A worker of 0.5.0 takes 12.9 us per event on `headline`, 9.1 of them in its task threads. The target is 8.5. A prototype that kept 64 records and their reads in arrays,
instead of an `Invocation` and a `StateRead` each, had saved 21% of the task threads in real processes. It had no deadline, continuations, collections, dead letters or size limits.

**The arrays were not built.** Most of that gain has other causes, and those parts are in the product. **The target is missed.**

## Profile and roofline

`headline` with 3 million cards for 45 s, on an idle machine with 32 virtual AMD EPYC cores; async-profiler at 5 ms over 24 s of one verified run, in us per event. The roofline is an estimate from instruction and cache miss counts.

| Part | Measured | Roofline |
|---|---|---|
| Kafka decoding, JSON parsing | 0.8 | 0.45 |
| Routing, chunks, decoding of exchanged records | 0.85 | 0.1 |
| Bodies, cache lookups and the prefetch before callbacks | 1.35 | 0.3 |
| Callbacks with their serializers | 1.9 | 0.4 |
| Output encoding and its LZ4 | 0.8 | 0.1 |
| Key queues, applying effects | 1.15 | 0.6 |
| Timers, segments | 0.65 | 0.2 |
| Storage client | 0.55 | 0.25 |
| Rounds, parking, the rest | 0.95 | 0.05 |
| **Task threads** | **9.0** | **2.45** |
| Main loop: a quarter is socket writes, an eighth copies into frames, a ninth LZ4 | 1.9 | 0.2 |
| Output and fetcher threads: a third is Kafka's LZ4 | 1.05 | 0.35 |
| Compilers, collector | 0.9 | 0.2 |

Apart from parking, no method has over 3.1% of the task threads.

## Where the prototype's 21% came from

Unless stated, builds took turns on one core in `TaskBenchmark`, patched to encode scores as JSON: 15,000 events per turn, 50 to 100 turns, 2.5 million cards. Equal builds differed by 0.1 to 0.5%, and all checksums were equal.

| Cause | Evidence |
|---|---|
| Its control had the experiment's flags and counters | That control took 7% more than the product. The prototype took 15% less than its control, and **9% less than the product**. |
| It had no deadline | Its pairs ran on overloaded cores, where many reads take over 16 ms. A record that misses the deadline gets a key queue, and its cell then arrives at cold objects. In a repetition of that pair (8.95 to 6.95 us), ready queues had 23% of the control's samples and 6% of the prototype's. |
| It had no write set, limits or key queue | Of the 9 points, by sampled category: applying effects 3.9, bodies and lookups 2.0, submission 1.8, prefetch 1.8. |

One implementation for all features needs the write set and its limits, so arrays could keep about half of the 9%. That is 3% of a worker, for a second representation of each pending record and read.

## Changes

| Change, alone | Task thread | Verdict |
|---|---|---|
| The deadline is 2.5 hedge delays instead of 16 ms (`WindowDelay`) | -1.4%. Real processes on an idle machine: 10.06, 9.11, 9.03 before and 8.97, 9.27, 8.71 after, at an equal p50. On overloaded cores, a fixed 32 ms gave 7.98 to 7.15 in one pair. | Kept |
| 256 records and 512 lookups per prefetch, instead of 48 and 128 | -1.7% | Kept |
| Also 256 records per poll, instead of 128 | -1.6% more | Kept |
| Also 256 blocked records per prefetch and turn | -1.3% more than the first of these rows | Kept |
| 512 records per poll and prefetch | -0.3% more | Not kept |
| The three kept sizes together | -3.7% | |
| A hot key's next record gets the written object (`RecentValue`), with 95% of the events on one card | -1.9% of both tasks, which also parse and run the merchants | Kept |
| The keys of reads share arrays, and a pinned read keeps its entry's address | -1.3% | Not kept: each cache method needs offsets |
| Also, a put serializes directly into the write set | 0% | Not kept |
| A filter before the table of key queues; a prefetch of the callback; 128 queued writes instead of 32 | -0.1%; -0.6%; -0.3% | Not kept |
| The JVM's default inlining; twice its limits; forced inlining of `ByteWriter` and `ByteReader` | +2.4%; -0.7%; +1.4% | Not kept |

A record of a job whose callbacks make requests waits only 1.4 hedge delays, as before. Those requests would otherwise start later, and the epoch would drain later.

### A hot value is still encoded for each record

An experiment encoded it once per batch, and saved 12% of that thread. But a value that cannot be encoded, or is too large, must fail its own record before that has any effect.
A later overwrite would hide it, so the result would depend on the batches. `RecentValue` only skips the decoding, and compares bytes, so it needs no invalidation.

## In a cluster, the gain is within the noise

`headline --sampled --seconds 35 --workload-set cards=2000000`, alternately with 0.5.0 and with `flink-local/backlog` on equally many events, on that machine. All runs were verified.
The new build is `cc0c3a71`, which also has changes to storage nodes and the Kafka connector. Its workers have as many threads as tasks, so they merge none.

| | 0.5.0 | `cc0c3a71` | Flink |
|---|---|---|---|
| Workers, us per event | 13.7, 11.6, 14.0 | 13.4, 12.1, 14.5 | |
| Their task threads | 9.58, 8.08, 9.80 | 9.28, 8.49, 10.18 | |
| Events per CPU-second | 35,097; 44,335; 35,635 | 38,239; 41,919; 35,001 | 27,602; 31,632; 27,043 |
| p99, ms | 198, 185, 207 | 236, 181, 209 | |

The host moves all three by a fifth, and the changes are worth about 4% of a worker. At this rate a round has about 70 events, so it seldom fills the larger batches.

These runs also needed a fix in the checker. It took seconds of frequent commits for one burst, and so reported 294,000 to 338,000 events/s at a fixed 300,000. Earlier figures for events per CPU-second from short runs may have that error.

## Tests

`RandomSimulationTest` passed seeds 0 to 999. Of seeds 0 to 2,999, `TaskPropertyTest` fails 935 and 1475 for a lack of progress, and 2168, 2346 and 2541 for a slow key's rollback. Release 0.5.0 fails the same five.
Only [1475](checks/clears.md) has been analyzed.

## What stands in the way

- **The same code runs at 2.7 to 5.2 us in `TaskBenchmark`,** depending on the host's other load, and at 9 in a cluster. About 1.3 of that gap are steps that the benchmark omits, and parking. The rest is spread over all methods alike.
  Pinning the task threads to cores changed nothing. Half as many threads saved 12% ([worker-wake-ups](worker-wake-ups.md)).
- **The cache takes a quarter of the benchmark's thread.** An event has about nine random accesses, and even overlapped ones take about 45 ns each on these virtual machines.
  An entry that is reserved at the miss would save the three second lookups, by estimate 4%. It was not built.
- **Output is compressed twice,** 0.4 us each time. Once needs a new outbox format, and was not built.
