# Pacing timers

**Problem.** When 200,000 merchant windows close, each of 60 tasks has about 3,300 due timers. A quota of 2,500 per epoch put them into two or three
checkpoints, and a shorter interval made that denser. On separate machines with a 50 ms interval, the p99 of scores was 350 ms in those seconds and 210 ms in
the others. All phases of those checkpoints grew, because the windows' reads, writes and output share the links with the records.

| Option | Outcome |
|---|---|
| A lower quota per epoch | Not chosen. It fits one interval and one task count: with 8 tasks, the same windows would miss their deadline of 1 s. |
| Run timers only when no record waits | Not built. The tasks are not the bottleneck, so the burst would pass almost unchanged. |
| A fixed rate per second | Not chosen: it is either too slow for few tasks or too dense for many. |
| The lowest even rate that ends the burst in 600 ms | Chosen. The loaded timers are sorted, so counting the due ones is a binary search per shard. |

A burst that needs more than five times `worker.timer-rate` misses its deadline anyway, and fires at that rate. The rate at which timers are being set is
always added to the floor, as the old quota did by count. That lets a burst of periodic timers raise its own rate linearly, until the task's budgets limit it.

## Measured

`timer-burst` at 50,000 events/s with 500,000 cards, on three cores of a heavily loaded machine, one verified run: 5 million holds expired within 27 s, the p99
of scores was 532 ms, and a worker's old generation peaked at 497 MiB. The old quota was not run beside it.

## Costs

The watermark that functions see now waits up to 600 ms for a burst of more than about 1,750 timers per task, which shows in `keylane_task_watermark_latency_seconds`.
In a chained job, each stage with such a burst adds that time.

## On separate machines

At 250,000 events/s, the mean p99 of the seconds in which windows close was 1.55 times that of the others before this change, and 1.0 to 1.3 times after it, per 3 minutes
([runs](production-conditions.md#what-each-change-gained)). The latency of the windows themselves was not measured there.

## The watermark within 300 ms

F2 requires a watermark to pass within 300 ms while 10,000 reads are in flight. Its p99 was 1 to 3 s on backlogs, and 600 ms at a steady rate.

| Option | Watermark p99 | Cost |
|---|---|---|
| On a backlog, due timers pause the sources, and 4,096 start per round | At most 300 ms (`flow-control.md`) | None measured: a backlog has no latency to lose. |
| Always 230 ms | At most 250 ms in `headline`, and 300 ms in `in-flight/timers` | Seconds in which windows close: p99 230 to 250 ms against 148 on one machine, and 1.12 to 1.24 times the others on separate machines, instead of 1.10 to 1.14. They then decided the p99 of scores. This is `a9000d7`. |
| 600 ms, or 150 ms for a task that uses a quarter of its input limit | 600 ms for a job that keeps up | Chosen, with the first row. |
| Prefetch the state of timers before they are due | | Not built. It would take the reads out of the burst, but not its callbacks, writes and output. |

So a job that keeps up with few reads in flight still has a watermark p99 of 600 ms. That is a choice for the latency of scores, and the windows' deadline of 1 s holds.

## The constants of release 0.4.0

Timers yield to records. A burst, such as the closing of all windows, fires at an even rate over 600 ms, so each checkpoint carries a
small part of it. A task that uses a quarter of its input limit takes 150 ms. The rate is at most six times `worker.timer-rate`. A burst that would take over 700 ms even so fires at `worker.timer-rate`.
A source with a backlog has no latency to protect, and pauses for up to 400 ms at a time until the due event-time timers have started.
