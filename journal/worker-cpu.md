# CPU time of a worker

## Problem

The first whole version (`baseline`) spent 15 to 17 us per event in its task threads, against an estimate of 6 us for
the whole worker. The profile was flat, and its top entries were plain field loads.

Unless stated, figures are microseconds of CPU per event on `standard` with 3 million cards at 150,000 events/s, with
the whole cluster on one 8-core virtual machine (AMD EPYC, JDK 17). Each is a single run. Identical runs on two such
machines differed by up to 20%, so small differences below mean little.

## The cause: memory latency

A pointer-chasing loop on the same machines:

| Working set | Dependent load | Independent load |
|---|---|---|
| 1 MB | 8 ns | 2 ns |
| 16 MB | 164 ns | 6 ns |
| 256 MB | 191 ns | 8 ns |

The shared L3 cache is of no use, and a task allocates about 3 KB per event, so anything that was last touched a few
hundred events ago costs 165 ns. A record that waits 6 ms for its read is cold in all its objects. I had assumed L3 hits.

## Changes

| Change | Effect |
|---|---|
| Prefetch window: records run in arrival order, which is allocation order, and most need no key queue | Task thread 11.5 with the window set to 0, 10.2 with 15 ms (200,000 events/s, both saturated) |
| No table of shared fetches; cache lookups in batches with a pass of independent loads first | Not measured alone in a cluster. `StateCacheBenchmark`: 532 ns per update without the pass, 326 ns with it. |
| Timer changes in logs, sorted in bulk | Timer insertion fell from 7% to 2% of the task's samples, and sorting added 3% |
| Request slots in rotation, responses in two passes | Response handling fell from 10% to 5% of the samples |
| LZ4 on the outbox | Staged bytes 1,050 to 625 per event. Costs 0.33; the network thread saved 0.3, and the log writer nothing. Neutral on loopback; kept for real networks and disks. |
| Fetch wait 25 ms and batch delay 20 ms, instead of 10 and 2 | Worker 17.8 to 16.4, but hedges rose from 0.12 to 0.27 per event because responses waited in the mailbox. Chosen: 20 ms and 4 ms. |
| Timeouts run after the responses that are already in the mailbox | Hedges 0.24 to 0.05 per event |
| `-XX:InlineSmallCode=800 -XX:FreqInlineSize=120` | Compiler threads 2.0 to 1.0, task thread unchanged. Kept. |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, against deoptimization by rare invalid records | Task thread 13.1, compiler unchanged. Rejected. |
| `-XX:+UseCondCardMark` | No visible effect. Rejected. |
| JDK 25 with compact object headers | Worker 17.9 against 18.0 on JDK 17. No gain. |
| One worker with two tasks instead of two | Worker 14.4: half the compilation, and no network exchange |

The prefetch window delays a record by at most a fixed time for the sake of batching. It adds no visible latency,
because an epoch drains only when its slowest read has returned.

What remains is flat. Shares of the task thread: JSON parsing 11%, staging 10%, output encoding 8%, serializing and
deserializing state 13%, applying writes 6%, responses 5%, cache lookups and prefetch 8%, timers 5%. The Kafka client
threads add 2.2 us. A worker allocates 5.4 KB per event, 36% of it in the Kafka clients and 12% in Jackson.

## Stalls

- **Held records.** Records behind an early barrier filled the pending budget, and the rule "admit one record if nothing
  else can run" then let the rest of the epoch in one read latency at a time. Checkpoints on a backlog took 5 s and
  more. Simulated tests passed, since they assert progress and not speed. Held records now do not count against the
  input before their barrier.
- **Full collections of 170 to 490 ms.** Each epoch pointed to the next, so one dead epoch in the old generation kept
  all later ones alive.
- **A latency spike at each window boundary.** 10,000 timers per epoch are over 100 ms of work. The quota is now 2,500.

## Dependent reads

A key whose cold reads depend on earlier reads ran at one round trip per such read. With run-ahead, each blocked record
of such a key also runs once at arrival with its effects discarded. In simulated time, 2,000 such records of one key
finish within 1 s; one read at a time needs about 7 s. The shadow runs the function's body again instead of reusing the
callback, because a callback may close over mutable objects.

`input-limit.md` has the bound on a queue's drain time.

## A second pass, with a better instrument

Identical runs of the task thread took 5.2 to 8.9 us per event, depending on the host's other tenants. So one task ran the
fraud job alone, on generated input with replayed storage responses (2.0 reads and 3.6 writes per event), and the variants
were **time-sliced on one core**. Two identical variants then agree within 0.4%.

| Change, alone | Task thread | |
|---|---|---|
| Passes of independent loads over a batch of pending records, their keys and cells | -2.7% | kept |
| Cache keys hashed 8 bytes at a time, and compared without parsing the cell | -2.3% | kept |
| Both | -5.6% | |
| The JVM's default inlining | -2.7% | The compiler's time doubles, which costs more within minutes |
| `AllocatePrefetchInstr` 1 or 3; `UseAVX=2`; Jackson's `nextFieldName(expected)`; LZ4 acceleration 8; an index load of 3/8 | within 1% | |
| No loop unrolling, vectorization or on-stack replacement | +1.6% | |

Earlier changes were compared only on separate cores: unsorted timer changes with encoded field names (7.2 to 6.6 us),
and one JSON parser for many records with timers in arrays (4,050 to 3,380 allocated bytes per event).

Wrong guesses:

- **A task that sleeps between batches reloads its code, so longer batches would help.** Sleeping does cost 20%, but equally with
  batches of 2, 12 and 24 ms.
- **The state cache's misses dominate.** With 500 cards and 0.14 reads per event, the thread was only 10% faster.
- **A young generation that fits the processor's cache would help.** 16 MiB was no faster than 1 GiB.

## With G1

Figures are samples of one profile each, relative to those of the unchanged JSON parser, at 120,000 events/s on 4 cores of a busy machine. The host's speed varied by 12%
between these runs, so each is good to a few percent.

| Change | Effect | |
|---|---|---|
| Variable-width numbers from one 8-byte word | Not measured alone; the loops had been 6% of a task thread | kept |
| No reused `ByteReader` or list per record. G1 has a memory fence after a reference store into an old object, which waits for pending stores to cold lines. | Task threads -5%; `ByteReader.reset` fell from 4.6% to 0.8% | kept |
| Entries are not compressed for storage on loopback. This gains nothing on separate machines. | It had been 3.4% of a worker, and 0.45 us per event in storage | kept |
| `dontinline` for the growth of buffers, so that their callers are inlined | 8.5 against 8.3 us, side by side | rejected |
| That, with the JVM's default inlining | 7.9 us, but the compiler took 2.1 instead of 0.7 after 75 s | rejected |
