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

## What backpressure cannot do

After many small records, the limit admits a whole burst before one of its records has run, and all of them precede the next
barrier. Their writes would have to be spilled, to disk or as partial segments; neither was built. `EffectBudget` instead ends
that attempt once, and the next one admits a few records per task until it has passed that input: about 850 records/s for 13 to 28 s in the last
row. A burst of large reads needs no restart, but its checkpoint waits for all of its bytes.

A slow key still slows all sources, because checkpoints are aligned. One that appears in a job at full speed also gets its share of
one whole limit before it is detected: in `keylane chaos --cases slow_key_backlog`, no checkpoint completed for about 7 s at the onset,
and then each took 1.5 to 3 s. A limit per key at arrival would prevent that, at a cost for every record; it was not built. The task's other sources
are throttled too, so their scores had gaps of 9 to 16 s.

In a chained job, a later stage that runs only a few records a second can need more than the checkpoint timeout for one epoch. Four
seeds of a long simulation sweep then exceeded their limit for progress.

## Wrong guesses

- An initial limit of 8 records starved a job on storage with a latency of 1 s, and one of 128 put the slow key's checkpoints more
  than 4 s apart. The limit starts at 8, and grows to 256 with time only while few records finish and no queue is slow.
- I scaled a slow key's bound by its share of the task's input. In `keylane chaos`, a second source diluted that share while the key's own
  source was paused, so one free position admitted 124 records and eight checkpoints were declined. The factor is now capped near the bound.
- Compressing the exchange was not tried: by estimate its records are about a tenth of the 400 bytes that workers send per event.
