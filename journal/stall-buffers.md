# Credit during stalls

## Problem

On 147 busy machines, release 0.3.0 processed 1.26 of 2 million events/s. The median worker had no exchange credit in 82% of its samples, and most cores were idle.
Eight workers on one machine did not show this.

## Reproduction

The simulation had no CPU time, so the limit that derives from it never applied. `SimulatedCluster.extendRunningAction` now lets a record take time, which a stall lengthens.
`SlowMachinesCluster` has 50 workers that need 20% of their threads and lose the measured 10 to 68%. Stall lengths are an assumption: exponential, with a mean of 60 ms unless stated.
The rate is scaled down and the cost of a record up. There is no sink, and frames and checkpoints cost no CPU time.

| Tasks; events/s | Input that was read | Samples without credit |
|---|---|---|
| Measured: 500; 2 million | 63% | 82% |
| 500; 400,000 | 39% | 93% |
| 150; 50,000; three seeds | 59, 54, 60% | 92, 90, 90% |
| 50; 20,000, as in `SlowMachinesScenarioTest` | 64% | 82% |

Temporary probes showed who withheld the credit, with 150 tasks:

- A paused sender had exceeded the window of only **two tasks**. In 97% of the samples one was on another worker.
- Seven in ten of these tasks were on the slowest quarter of the workers.
- In 93 to 100% of those samples, the sender was waiting for a barrier.
- The mean task had 52 unfinished records at a limit of 680.

A limit is what a task runs in about 100 ms, including its stalls, so a slow machine has the smallest windows. Records occupy them while their receiver is stalled, and also
while *any* worker's barrier is late. Among 50 workers one nearly always is. My first guess was the windows between one worker's tasks, which carry most records: they were exceeded in 6% of the samples.

## Options

| Option | Verdict |
|---|---|
| Always grant the free memory | Not built. On a backlog each checkpoint would wait for it, and a key that turns slow would get 40,000 records (`input-limit.md`). |
| A receiver adds its recent waits to its windows | Not built. A stalled receiver announces nothing, and does not see its own stall as a late barrier. |
| A multiple of the limit for each 70 ms of a stall | Not built. A slow key's limit is no rate: a pause of 1 s would queue 18 s of calls. |
| A receiver announces its buffer and its rate. A sender uses twice that rate for the wait that it observes itself. | Chosen. Without stalls, aligned epochs behave as before. |

The buffer is a part of the *worker's* memory, because a hot key's task needs more than its own 24 MiB for one second.

## Results

150 tasks and 8 s unless stated; one seed. Times are medians of the input that is unread, or that no checkpoint covers.

| Case | Read | Without credit | Unread, ms | Uncommitted, ms |
|---|---|---|---|---|
| Aligned, before | 59% | 92% | Grows | Grows |
| Buffers for senders | 98% | 3% | 152 | 1,099 |
| The same with 500 tasks, 6 s | 97% | 8% | 113 | 1,100 |
| Buffers also for a task's own partitions | 99% | 4% | 59 | 1,152 |
| **Elastic, without buffers** | **46%** | 93% | Grows | Grows |
| Elastic, with buffers | 99% | 2% | 29 | 170 |
| Stalls of 15 ms, aligned: before; buffers for senders | 100%; 100% | 23%; 6% | 15; 9 | 296; 283 |
| Stalls of 15 ms, elastic: without; with buffers | 99%; 100% | 54%; 1% | 81; 6 | 185; 108 |

Elastic checkpoints alone make the collapse worse, because a record also occupies its window until its sender has committed.
Without stalls, 90 ms are uncommitted.

While one of 8 workers was paused for 1 s, another had up to 234 ms unread with aligned epochs, and at most 10 ms with buffers. Afterwards it still had 155 ms, with credit, because its thread ran the held records.
Elastic epochs had at most 10 ms even without buffers, since the limits of such idle tasks are high.

## Credit after a replay

Three of 500 new elastic seeds read more than P5 allows, with and without buffers, each just after a recovery. The replay sends as a worker's first task.
The worker refunded those chunks to that task, which had never deducted them, so it kept a positive credit for the whole attempt. The task is now charged.

## Not solved

- With aligned epochs and a utilization of 29%, the slowest machines need 91% of the time that they get. The job then read 97%, and its lag grew slowly.
  Without buffers for a task's own partitions it read 91%, in 12 s. A task cannot use the time in which it waits for a barrier.
- A source that turns from cheap to expensive records during a stall admits a buffer of them. The rollback of a burst is the only remedy.
- One worker's stall opens the buffers of all tasks. Elastic epochs would need only those of that worker.
- Nothing here was measured on real machines.
