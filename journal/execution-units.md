# Execution units

## Problem

At full size a worker has ten tasks on four cores. Each task had its own cache, epoch queue, outbox, source reader and exchange windows, so a round had a few records,
and the fixed work per round, epoch and task was paid ten times. An experiment with one task instead of ten on one thread took 8.8 instead of 12.7 us per event in that thread.

## Options

| Option | Verdict |
|---|---|
| The worker merges its tasks, and plans, exchange and credit still address each of them | Senders would keep a chunk and a window per task, and each of those paths would need a map from task to unit. Not built. |
| **The worker registers one unit per thread, and the plan divides key groups and partitions among units** | Chosen. Nothing below the configuration changes. `status` shows the configured tasks. |
| Units are added and removed by load | Each change needs a new attempt, which costs more latency than it saves CPU time. Not built. |

Limits that the manual states per task are multiplied by the tasks per unit, so a worker's total does not change: concurrent calls, reads in flight, the timer rate and a backfill's rate.

`ThreadLayout`, which gave a hot task a thread of its own, is deleted. Each unit has a thread, and the planner already moves other key groups away from a hot one.

## Result

Four workers of ten tasks and four threads, at 160,000 events/s for 25 s, with a million cards and checkpoints of 50 ms. The builds ran alternately on 32 virtual cores, from which the host took 49 to 171 s per run. All runs were verified.
`87236655` also has the [larger batches](record-batches.md).

| us per event | 0.5.0 | `87236655` |
|---|---|---|
| Task threads | 14.66, 14.28, 13.63 | 12.76, 13.74, 11.92 |
| Main loops | 5.14, 4.98, 4.62 | 4.62, 5.07, 4.14 |
| Workers | 26.2, 26.3, 24.2 | 23.7, 26.0, 22.6 |
| p99, ms | 284, 171, 163 | 180, 306, 157 |

The task threads save 4 to 13% in each pair. The experiment's 29% had compared ten tasks with one, not with four.

At full size, one run of `8ab80ca4` took 9.2 us per event in the task threads, where 0.5.0 had taken 16.1. That is not this change alone: the run also had lanes, checkpoints of 100 ms, and machines without stolen time.
