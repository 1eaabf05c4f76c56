# Rescaling and load-aware assignment

All figures are from one 32-core virtual machine, with the cluster, broker and checker on 16 cores that unrelated builds
also used. The load average is given, and each figure is a single run unless it says otherwise.

## Handover

**Problem.** A worker that joined started a new attempt directly after a checkpoint, so the epochs in progress were
declined and replayed, and output in an open transaction had to be read back from storage. SIGTERM was a crash.

| Option | Result |
|---|---|
| Start the attempt directly after a checkpoint | Replays up to `checkpoint.max-in-progress` epochs, on cold caches |
| Pause the sources, publish a last checkpoint, then start | Chosen. It reuses the stop path. The pause before the new attempt took 48 to 158 ms with 4 to 250 tasks (up to 1.1 s in the overloaded run below), and no checkpoint is declined. |
| Move single key groups while the attempt runs | Not built. Fencing, output streams and the exchange all rest on one writer per shard and attempt. |

## Cold JVMs

**Problem.** Each checkpoint waits for the slowest task, and a new JVM interprets the job for seconds.

Giving a new worker a small share first needs a second change, with its own gap. Synthetic records would need knowledge
of the job. So the worker runs a real attempt on live input whose segments and output go nowhere. Its reads go to the
storage nodes, so that the profiles contain present values and the transport is compiled too.

Two workers joined two others at 80,000 events/s (load average 37 and 59):

| `worker.warm-up` | Time between the last old and first new checkpoint | Longest of the next 30 checkpoints |
|---|---|---|
| 0 | 1,280 ms | 1,154 ms |
| 5 s | 810 ms | 496 ms |

A second pair, at 60,000 events/s on 8 cores that nothing else used (7d80790):

| `worker.warm-up` | Between those checkpoints | Longest gap in an output partition | Worst p99 of one second |
|---|---|---|---|
| 0 | 945 ms | 1,479 ms | 2,146 ms; 3 s above 1 s |
| 5 s | 769 ms | 1,002 ms | 1,122 ms; 1 s above 1 s |

A worker that left with SIGTERM in these four runs cost 322 to 764 ms between checkpoints.

A read's floor tells a storage node that a checkpoint is committed. A warm-up must therefore replace the floors of its
private checkpoints. With that replacement removed, the random simulation reports a violation of P2.

The sink's producer and the exchange between workers stay cold.

## Load

A task's load is its keyed records plus half as much for the records that it reads. The ratio is an estimate from the
fraud job, which parses one record per two keyed ones; it has not been fitted. Busy time alone cannot be attributed to key
groups, and counts alone do not show saturation, so counts shape the plan and busy time permits it.

| Planner | Result |
|---|---|
| Cut the sorted key groups into ranges of equal load | Rejected on paper: with as many tasks as partitions, one hot key shifts every boundary, so almost all input is shuffled. |
| Move whole partitions with their key groups, and split only around the bottleneck | Chosen. With 500 tasks and partitions and two hot keys, at most 6 of 1,500 key groups lose their alignment. |

The plan uses the median of six periods, and must win in each. With one card at 50% of 150,000 events/s on four tasks,
the busy fractions were 0.37, 1.00, 0.37 and 0.37. One change followed, and no other in the remaining 35 s; the three other
tasks were then at 0.50 to 0.79. The hot task stayed at 0.95, and the throughput on that machine (load average 90) varied
too much to measure a gain. With one card at 30% and a busiest task at 0.75, nothing changed, as intended.

A limit: while all tasks work off a backlog, their counts are equal, so the load looks even until the others catch up.

## Many tasks

| Cluster | Checkpoints in 10 s | Leader: control messages per epoch | CPU per epoch: leader, follower |
|---|---|---|---|
| 1,000 tasks on 100 workers, 1,500 key groups, idle; load average 237 | 31 completed, covering 72 epochs; none declined; median 751 ms | 230 in, 231 out | 40 ms, 11 ms |
| 500 tasks on 20 workers, 1,100 key groups, 5,000 events/s; load average 94 | 82 completed, covering 98 epochs; none declined; median 330 ms | 44 in, 52 out | 16 ms, 8 ms |

A worker with 10 tasks had 29 threads and 20 MB of live heap. The status of 20 workers is 8 KB. The first run showed:

- **A hundred JVMs that start at once** miss the 8 s limit of the broker check. A local cluster now starts 12 at a time,
  and each arrival extends the wait for the expected workers. The run above had 7 attempts during its start, before that.
- **The leader planned after each report**, which visits all workers. It now plans only if the report can complete a
  checkpoint or is unusual. The first row precedes this change.
- **Each worker sent 206 messages per epoch**, for 99 barriers and 30 stage requests. Most of the rest were acknowledgments,
  whose delay of 33 ms ends before the next barrier. That delay now grows with the worker count.
- **Output stopped** once input arrived: the one broker, which got almost no CPU, answered `CONCURRENT_TRANSACTIONS` for
  120 s. So that run verified no output. The second run did.

A repeat with 100 workers after these changes (7d80790, `checkpoint.interval=1s`, 3,000 events/s, load average 195) completed
11 of 11 checkpoints in 10 s, with a median of 360 ms. The leader used 142 ms of CPU per checkpoint, and received 1,317 and
sent 1,024 control messages, mostly heartbeats and their answers. The
checker did not finish within the run's limit of 5 minutes, so no run has verified the output of 1,000 tasks. The workers
still used 0.1 cores each, so the barriers were not their main cost; what is has not been profiled.

In the second run, going from 250 to 500 tasks left 1.7 s between checkpoints, and a worker that was paused without
warning 3.3 s (3.0 s in the output). Half of that is `coordinator.failure-timeout`, which was lowered from 2.5 s to 1.5 s.
