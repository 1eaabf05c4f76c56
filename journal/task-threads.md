# Task threads and batching timers

## Problem

A barrier passed nine polls of 2 ms, and a record seven batching timers, each tuned for CPU time alone. Each task had a thread
that polled its own mailbox. With 10 workers of 50 tasks on 16 cores, the p99 was 2 s at 125 us of worker CPU time per event.

## Design

- Tasks share one thread per core. A group of tasks has one mailbox in each direction, so a barrier costs one wake-up per thread.
  The mailbox runs before each round.
- The main loop no longer sleeps between polls. It only stops reading a `REQUEST` connection until its next batch, and wakes the task
  threads once after that batch. All other messages wake it.
- The exchange has no short timer (`flow-control.md`).

Three timers remain on a worker: the source's fetch wait, that batch, and the prefetch window, which adds no wait of its own.

## Results

Single runs. The first table is from 2 workers of 10 tasks at 50,000 events/s, with all nodes on 4 cores of a busy machine.

| Change, added to the row above | Worker CPU per event, us | Storage | Checkpoint p99, ms |
|---|---|---|---|
| Channels only | 20.9 | 14.1 | 198 |
| Shared threads; only reads are batched | 20.8 | 15.6 | 142 |
| Flow controller; frames wait for the barrier | 18.3 | 14.5 | 121 |

On separate machines (6 workers of 10 tasks, 250,000 events/s), the second row took 25 ms off the latency and 3% off the CPU time.
Two threads instead of four, with batches of 4 ms and fewer key groups, saved only 4% more and cost 28 ms.

10 workers of 50 tasks on 16 cores of an idle machine, 100,000 events/s, 2 million cards, checkpoints every 50 ms, 60 s:

| Threads per worker | p99, ms | Worker CPU per event, us | Of that, tasks and main loops | Task thread switches per second |
|---|---|---|---|---|
| 16 (first run on that machine) | 220 | 72 | 42.5, 16.8 | 52,000 |
| 2 | 146 | 47 | 25.1, 12.0 | 11,300 |

So `cluster start` divides the cores among its workers. A pool that adds threads only when a group waits would find that count
by itself, but each group would still send its own read requests. It was not built.

## The CPU target is missed

The goal on separate machines was half of the release's CPU time, and workers still use 28 to 29 us per event. I had expected
wake-ups to dominate. Parking and unparking fell from 18% to 11% of a worker's samples, but more checkpoints and compression used that
up. Of the rest, 48% is the tasks' own work, which is flat: callbacks with their serializers 11%, reading and parsing 8%, building
segments 5%, admitting chunks 4%, applying writes 4%. Socket writes take 6%.

Reading the sources only at the trigger would make each epoch one batch. I estimate 8% less CPU time for 8 ms more latency, and did not
build it.

## A hot card

One task parses and runs all events of the card: 27% of its thread is the source, 51% the tracker and callbacks, and 7% was the
compression of its outbox. At 200,000 events/s on one card, with 2 workers of 4 tasks, it stayed 1.3 to 1.8 s behind. The main loop now
compresses large outboxes, and the pending records may take 24 MiB instead of 10. With 500 tasks on separate machines, alignment took 40 ms and the
hot card's partition lagged by up to 4 s, so records that wait for a barrier may now take a second limit. These three changes were not
measured alone.

## Fewer wake-ups

A batch's responses arrive over five polls, and each woke the thread for a few records whose objects had left the processor's cache. Two designs were run once
each, with 2 workers of 10 tasks, 83,000 events/s, TLS and checkpoints every 35 ms, on 4 cores of a busy machine. All runs were verified.

| Design | Task threads, us per event | Workers | Storage |
|---|---|---|---|
| Before, two builds | 12.1, 12.0 | 20.0, 19.3 | 16.3, 16.5 |
| `worker.batch-delay=35ms` | 12.2 | 19.9 | 16.2 |
| A response wakes the thread only if it can end a wait (`ResponseUrgency`; kept) | 11.2 | 18.3 | 16.1 |
| Also: slow sources are read only at the trigger, so that an epoch is one batch (not kept) | 11.1 | 18.3 | 16.1 |

The last design cut the task threads' switches by a third and gained nothing. Hedges, their late originals and timers' reads still put a packet
on most connections at most polls.

### Headroom

A profile of that thread is flat. With its own partition, 4 to 4.7 us per event: reading and parsing 25%, callbacks 32% (a third of it the score's encoding), applying
writes 8%, and 10% in the walks that prefetch pending records. On a VM it needs 3.3 to 4.7 us *without* the reading.

| Change | Result, one run each |
|---|---|
| Credit by each reader's recent share, a second limit for held records, and compression on the main loop from 384 KiB; measured with other changes to the thread | A backlog on VMs: 110,000 to 150,000, then 170,000 to 225,000 events/s |
| Rebalancing moves the partition's reader to another task | One machine: about 195,000, then 220,000 events/s. Serialization takes back half of the parsing. |
| Up to three times the limit if most records are blocked | At 100,000 events/s on a slow VM, the partition had been 1 s behind with 8,000 records pending and the exchange backpressured. |
| A thread of its own, in the attempt that rebalancing starts | Not measured alone. The other nine tasks of that worker used about one thread in all. |

Not built, by their share of the profile:

- Parsing on a helper thread, forked and joined within a round: at most 17%, less the cache misses on the parsed objects. It needs a further instance of the job's functions.
- Moving the reader or the task between threads without a new attempt. It would save the 30 s and the short gap of rebalancing, but no CPU time.
- Keeping the decoded profile while the queue runs: 3%. Passing objects between the tasks of one worker: 4%.

## The fixed cost of a task

With 50 tasks per worker, sampling hot keys into a hash table took 6% of the task threads, Zstandard's tables for outboxes of 1.5 KB 8%, and rounds that only a credit or a
completed checkpoint had started a few percent. Samples are now counted once per report, small outboxes use LZ4, and those rounds start only if something waits.
Together: 24.9 to 21.0 us per event in the task threads (3 workers on a busy machine). The row with 10 workers then took 38.7 us, at a p99 of 202 ms; of that, tasks 19.3,
main loops 9.7 and the compiler 3.5.
