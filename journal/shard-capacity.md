# Shards and a storage node's memory

## Problem

With default settings, three storage nodes of 845 MB got 1,026 shards each, and the kernel killed two of them at 2 GB of state. That was below the documented minimum, but only a warning said so.

## Where the memory went

Half of the scale model's preload at 100,000 events/s, on nodes with 1,026 shards and 963 MiB, the documented minimum. One run of 7 minutes, in which the kernel killed no node.

| | MiB |
|---|---|
| Heap; off-heap cache | 592; 143 |
| The rest of the process: planned; measured at the end | 210; 202 |
| Of that, G1's committed tables; freed memory that the C library had kept | 66; 25 to 35 |
| Page cache at the end | 19 |

The resident size stayed at 870 MiB, because G1 had not touched 64 MiB of the heap. The backlog after a pause of 4 s touched them. **Wrong guess: that jump was direct buffers.**
A node with 24 shards and a heap of 276 MiB needs only about 125 MiB beside it, so the rest grows faster with the heap than the planned 1/32.

## Decisions

- **The automatic key group count follows the memory.** Nodes report a limit of one shard per 512 KiB, and a new job takes an eighth of it: about 90 key groups at 845 MB, and 1,024 from 4.5 GiB on. At the limit, the heap takes most of the memory that filters need.
- **A new job that exceeds a node's limit is refused,** with the node's name. Existing jobs and restores are not, because that would keep users from their data, and moves are not, because a missing replica is the greater risk.
- **A node sizes its heap for its stored shards,** so an existing job with 1,024 key groups keeps its cache. An empty replacement learns them only at its next start, unless `job.key-groups` is set.
- **A tenth of the heap above its minimum is reserved** for the collector, and the JVM returns freed native memory every 10 s where it can. At 963 MiB, that adds about 55 MiB to the margin, by calculation.
- **Large nodes keep 1,024 key groups,** although 64 shards per node would save a tenth of the storage CPU time. The count limits a job's tasks for good.

## Result

Half of the scale model on nodes of 845 MB, with default key groups, caches and log sizes; one verified run on six busy cores. The job got 92 key groups, and a node's resident size stayed below 723 of 805 MiB.

| | Events/s | p99, ms |
|---|---|---|
| The preload of 62 million events, per 3 minutes | 100,000 | 3,146 with the cold start; 199; 204; 287 |
| 89 s after it, at 0.12 device reads per event; the worst second | 70,000 | 309 |
| The minute after the kill of one node, at 0.18; the worst second | 70,000 | 958, while other processes filled the cores |

The full scale model, and its retention period after the preload, did not run with these settings.

## G1's refinement

One cluster with 16,384 shards per node, mostly idle, for one minute. One node had the workers' options against concurrent refinement.

| CPU-seconds | With | Without |
|---|---|---|
| Refinement | 0 | 9.0, 8.1 |
| Pauses and marking | 11.1 | 8.8, 9.6 |
| Main loop | 15.3 | 20.3, 19.5 |

With 1,026 shards there was no refinement to save, and the node with the options spent 13.2 s on pauses and marking against 9.0 and 9.3. So only nodes that expect over 2,048 shards get them.
An empty shard still gets a segment in each epoch.
