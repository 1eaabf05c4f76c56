# One flow controller

## Problem

Eight mechanisms formed one loop, in records, then bytes, then credit, with three hysteresis rules (`input-limit.md`,
`exchange.md`). Their delays grew with the worker count, and the window of a hot key's sender followed totals since the start of
the attempt. The limit doubled with time, used or not, so two bursts passed it:

- 5% of a backlog on one key with a call of 200 ms: no output for over 80 s.
- 160 values of 12 MiB: `OutOfMemoryError` at every restart.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Unit | A record's size plus 512 bytes: a count for small records, a size for large ones, and comparable with the memory budget | Serialized bytes: a timer would be almost free. |
| Signal | Each queue's length over its recent rate. A round's time includes its wait for the shared thread. | The age of the oldest record, which slow storage also raises |
| Growth | By the finished bytes, and 3% less per epoch without use | Decay with time: a chained job with checkpoints of 5 s would start each epoch from the minimum. |
| Window of a sender | Its recent share of the limit, and at least an equal part | Twice the unused limit for each sender, which changes with every batch and costs a frame each time |
| Credit of a source | The first grant that it would exhaust, by recent shares | The smallest grant: an idle task would limit each batch to a few records. |
| Frames | With the barrier, at 32 KiB, or when half of a grant is buffered | A timer of 4 ms, and longer ones for more workers |

## Results

Exchange frames that wait for the barrier, with the new controller: 20.8 to 18.3 us of worker CPU time per event (2 workers of
10 tasks, 50,000 events/s, 4 cores of a busy machine, one run each).

The slow key in a file that is a backlog from the start, on a local cluster: output in every second, at the key's 5 calls a second, and
a stop with a last checkpoint in 4 s. `SlowKeyScenarioTest` requires progress in every 4 s, with one and two workers.

24 MiB of pending records instead of 10, on a backlog under `fixed:50ms` (2 tasks, busy machine, one run each): 160,000 instead of 138,000
events/s, and a checkpoint p99 of 304 instead of 322 ms.

Large values, on a local cluster with 2 workers of 4 tasks and 2 GiB, 5 busy cores, one run each. Each value is random, and is
written and later read. No process ran out of memory.

| Burst | Preceding small records | Attempts | Whole input | Longest gap in the output |
|---|---|---|---|---|
| 160 x 12 MiB | 0 | 1 | 19 s | 4 s, in the reads |
| 60 x 15.9 MiB | 0 | 1 | 14 s | 2 s |
| 20,000 x 75 KB | 50,000 | 1 | 19 s | 3 s, in the reads |
| 450 x 4 MiB | 50,000 | 2 | 24 s | 3 s, in the reads |
| 160 x 12 MiB | 50,000 | 2 | 38 s | 4 s |

The first, third and last rows were repeated with 24 MiB of pending records: 18, 16 and 44 s, with the same attempts.

## One flow per source

With one limit per task, the fast records of one source earned the limit that a burst of another then used, and that burst throttled both.
Now each source has its own limit, windows and credit, and the timers have a limit too. `keylane chaos`, default size, one run each:

| Longest gap in the scores | One limit | Per source |
|---|---|---|
| `slow_key_backlog` | 8.8 s | 2.9 s, no declined checkpoint |
| `large_values` | 12 s, on an overloaded machine | 5.5 s, no new attempt |

Three more causes had to go:

- **Growth with time.** To start on slow storage, the limit doubled every 35 ms up to 256 records while none finished. A cold worker thus
  admitted 206 records before it ran one, 44 of them for the slow key: a gap of 5.2 s in three runs of three. Stopping at four blocked
  records did not help, since they were still waiting for a barrier. Now only finished records raise the limit. That costs five more round trips at a start.
- **The queue in front of the disks.** Each task could have 64 MiB uncommitted, and then paused all its sources. Now the source that wrote them pauses at 8 MiB.
  That caps values of 4 KiB or more at about 55 MB/s per task, by estimate, with checkpoints of 150 ms. Alone, it left the gap at 5.6 s.
- **The initial limit.** Eight records per task are 1.2 GB for 12 tasks. An idle source now shrinks to one record, and any finished record restores the initial limit, so a
  recovery ramps as before. With bursts of 36 to 3,000 values and three workers, that cut the gap from 5.1 to 1.4 s.

The margin of `slow_key_backlog` is small. With three workers on four shared cores, two later runs had gaps of 7.2 s, with a rollback that was not traced, and 4.8 s.
The bound then fell from 8 to 6 calls, and a low limit now grows by a quarter per round trip while a source makes calls and records are blocked. Four runs of that
had gaps of 2.8, 4.2, 3.4 and **5.2 s**, the last with a declined checkpoint. A possible cause: checkpoints complete in groups, once per drain of the queue, so a cold worker
whose first group has no scores waits for two drains.

## What backpressure cannot do

If *one* source turns from cheap to expensive records at full speed, its limit admits the whole burst before one of them has run, and all of them precede the next barrier.

| Option | Verdict |
|---|---|
| Admit only what would fit if each record wrote 16 MiB | A few records per task; F2 needs 10,000. |
| Carry the records that have not run into the next epoch | A checkpoint would no longer equal the input up to its offsets (P2). |
| Spill the epoch's writes | Not built. It saves the heap, but the checkpoint still waits for 1.9 GB on three replicas, and a slow key's queue for minutes. |
| A limit per key at the source | Not built. It costs every record, and misses large values and a hot key that turns slow. |
| Roll back, and replay a few records per task until as many have passed | The first design: 850 records/s for 13 to 28 s. It covered only writes. |
| Roll back, and lower the limit with the distance to the offsets of the expensive records | Chosen. It also covers reads and slow keys. In simulated time, a slow key after 40,000 fast records leaves no 4 s without a checkpoint. It was not timed on real processes. |

A key that is slow by CPU time causes no rollback, because a starved worker looks the same.

## The queue on a backlog

Held records had been allowed a second limit, for the alignment of large clusters. On a backlog most records wait for some barrier, so that doubled the queue and
added no reads in flight. `DrainBudget` adds only the *shortest* recent alignment, and adapts the rest to the measured drain. 8 tasks on an idle machine, one run each:

| Case | Build | Events/s | Median reads in flight | Checkpoint p50 / p99, ms | Watermark p99, at most, ms |
|---|---|---|---|---|---|
| `in-flight/remote` | Before | 125,000 | 56 | p99 201 | 3,000 |
| | Cache pinning fixed, timers first, second limit also for senders | 219,000 | 24,450 | 216 / 360 | 400 |
| | `DrainBudget` | 272,000 | 24,400 | 165 / 292 | 300 |
| `in-flight/fixed-50ms` | Before | 573,000 | 9,600 | 243 / 381 | 1,000 |
| | As in the second row | 545,000 | 7,800 | 306 / 526 | 350 |
| | The same with a drain time of 50 ms | 631,000 | 8,300 | 242 / 371 | 350 |
| | `DrainBudget`, `ReadSlots`, and a hot key's factor that rose with the square of the blocked share | 677,000 | 9,700 | 220 / 369 | 600 |
| `in-flight/wide-50ms` | `DrainBudget` | 184,000 | 32,768 | 232 / 339 | 300 |
| | `ReadSlots` | 161,000 | 30,700 | p99 274 | 250 |

That factor now starts at a blocked share of one half. In a trace of `fixed-50ms` with two tasks, the watermark p99 was then 200 ms. Its maximum of 662 ms came after the
input had ended, when the closing events moved the watermark by a day; that may also explain the 600 ms above.

At `ccd2391`, `in-flight/remote` has 13,000 reads in flight and a checkpoint p99 of 204 ms, and `wide-50ms` 31,000 and 287 ms. Both have a watermark p99 of at most 200 ms.

The median of 56 was no flow control at all. A hit copied an entry forward only if its page was older than half of the cache *budget*. When the index and the
timers took the other half, no page was, so hits kept the oldest page pinned and the task paused until the next checkpoint.

In `wide-50ms`, records waited for up to three round trips for one of the 32,768 read slots. `ReadSlots` makes that one more queue of the controller.

## Chained jobs

Their epochs grew without a bound behind a slow later operator, for two reasons. A chained task charged its credit in serialized bytes and was granted pending bytes.
And a few slow keys that never reached the bound of `SlowKeys` still doubled the limit per epoch; blocked records now earn no growth while an epoch is overdue.

## Wrong guesses

- An initial limit of 8 records starved a job on storage with a latency of 1 s, and one of 128 put the slow key's checkpoints more
  than 4 s apart. Growth with time was the wrong compromise; the test that "starved" assumed that a stop reads all input.
- I first gave the timers' flow the bound of its own recent rate. With rounds of 30 ms it shrank to 35 timers, and a burst took 5 s. Timers now may claim the whole thread.
- I scaled a slow key's bound by its share of the task's input. In `keylane chaos`, a second source diluted that share while the key's own
  source was paused, so one free position admitted 124 records and eight checkpoints were declined. The factor is now capped near the bound.
- Compressing the exchange was not tried: by estimate its records are about a tenth of the 400 bytes that workers send per event.
