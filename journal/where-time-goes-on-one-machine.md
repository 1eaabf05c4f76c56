# Where the main job's time goes on one machine

**This is not the [full size](where-time-goes.md).** It is the fraud job of `9098e712` on one machine: 2 million cards and about 600,000 events/s, instead of 30 TB and 2 million events/s on about 150 machines.
Each "machine" below is a process. They share 20 cores of an Intel Xeon, one disk and loopback, so the network and unequal machines do not appear. Nothing was tuned.

```sh
benchmarks/sample_run.py samples.jsonl benchmarks/run backlog --sampled --workers 10 --tasks-per-worker 1 --storage-nodes 6 --worker-jvm-option=-Xmx3g \
    --workload-set cards=2000000 --workload-set events=30000000 --data-directory DIRECTORY --output-directory RESULTS
benchmarks/summarize_samples.py samples.jsonl RESULTS/00-backlog/timeline.csv
```

The table is one verified run (seed 204462876) with the storage latency `remote`, sampled once a second from the kernel's scheduler statistics. The rate was 594,132 events/s; the run before it had 642,183.

| Question | Answer | Method |
|---|---|---|
| **Time** | **56 s** for a backlog of 30 million events | First to last second with output |
| Limit with today's code | 46 s | Its 918 CPU-seconds on 20 cores |
| Limit by its slowest thread | 42 s | The CPU time of the task that reads the hot card's partition |
| Limit of the hardware | **Not measured.** At most 17 s | The tasks alone, which parse, score and serialize, use 340 CPU-seconds. That omits storage and all messages. |
| **Reading and scoring:** half, 90%, last | 48 s, 50 s, 55 s | The 4th, 7th and 8th of the 8 workers that have a partition; the last second in which the task used half its median CPU time |
| Long tail | 5 s, at about 190,000 events/s | |
| Storing and publishing | They overlap that phase, and end about 1 s after it. | Last second with output |
| **Single payments:** p50, p99 | 110 ms, 263 ms | `headline` with the same options at 300,000 events/s (seed 569969664) |
| **A worker's task until the 90%** | Computing 51 to 74%; waiting for a core 22 to 26%; waiting otherwise 4 to 24% | Running time and run queue time of its thread |
| A worker's other threads | Sending and receiving 0.25 to 0.30 cores; compilers and collector 0.09 to 0.12 | `main-loop`, `output` and Kafka's threads |
| A storage node | Computing 0.63 to 0.68 cores; sending and receiving 0.22 to 0.23; log 0.06; compilers and collector 0.13 to 0.15 | By thread |
| Disk | One storage node wrote 72 MB/s, and read 10 MB in all. | `/proc/PID/io`; the time of a wait for the disk was not sampled |
| All processes | 18.2 of 20 cores busy | Seconds 2 to 42 |
| **Why the last was last** | More work. The hot card's partition has 5.06 million events, and each other one 3.55 to 3.58 million. Its task used a whole core in the last 6 s. No fault occurred. | Output per partition |

The tasks' remaining wait was not split by cause in that run. A third run recorded the leader's metrics, but shared its cores with builds, and reached only 392,492 events/s.
There, a checkpoint took 42 ms for barriers, 60 ms to drain, 29 ms to stage, 14 ms to commit and 39 ms to publish, on average. A state read took 18 ms, and an fsync 2.3 ms.

**Conclusion.** At this size the machines are busy, so less CPU time per event is what would help. Of about 31 µs per event, tasks use 11.4, the store's flushes 4.1, and the main loops of workers and storage nodes 5.3.
Removing the tail would gain at most 9%. This says nothing about the full size, where the [last runs](elastic-on-separate-machines.md) missed their latency for other reasons.
