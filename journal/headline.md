# The headline against Flink

## Result

Commit `6e9273a` reaches 37,600 to 38,100 events per CPU-second, against 21,700 to 25,300 for Flink on the same cores
(`docs/performance.md`). That is 1.49 times Flink's best run, and the goal of 2 is missed by 6.7 us per event.

## Runs that were not usable

| Run | Result | Why |
|---|---|---|
| Flink, 8 cores of a busy machine | 17,600 events per CPU-second | Other load; it would have flattered the ratio |
| 300,000 events/s on a busy machine, six tasks | 35,800, p99 457 ms | A spike at each window boundary and full collections, both addressed in `worker-cpu.md` |
| The same after that, eight tasks | Fell behind; 28,500 | The next run on that machine showed 35% steal time |
| 200,000 events/s on that machine, with full verification | 24,700, p99 444 ms | Shared host; the cause was not isolated |
| Two clusters at once on 32 cores and one disk, 300,000 events/s each, with eight and four tasks | Both fell behind; 32,400 and 31,600 | 12 cores each were nearly saturated, and both stalled in the same seconds, probably on the disk |

The last row was a wrong guess: running two scenarios side by side to save time made most of their tail latencies
meaningless. They need runs of their own.

Overload feeds itself. Once reads queue, up to 32,000 records per task are pending, young collections take 100 ms instead of
15, and the records are cold when they run. A pending budget that follows the measured read latency might prevent that.

## What is left to try

- Merging once per shard and copying the runs. Flushes and merges cost about 3 us per event over three replicas.
- Fewer entries. Timers and merchant windows add about 1 write per event to the 2.6 of the other states.
- Reading blocks without a system call each: `pread` is 35% of the readers' CPU time.
- Building Kafka record batches directly, which needs the client's internal classes. The clients cost about 2 us.
- Sending output into the open transaction before its checkpoint completes, for latency.
- With eight tasks, a worker's old generation still fills during a run (1.5 GB, against 0.5 GB with four tasks at half the rate).
  The source of that promotion was not identified.
