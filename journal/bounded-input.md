# Bounded input

**Problem.** A job over files must end with all timers fired and all output published, and say so even if it crashes at that moment.

## How the end travels

| Option | Outcome |
|---|---|
| A new control element through the exchange, and a terminal lifecycle phase | Not built. It needs its own alignment, recovery and Raft command, and a halted job takes no checkpoint, which a pin needs. |
| The end is the watermark `Long.MAX_VALUE - 1` | Chosen. Positions and key groups already checkpoint watermarks, so recovery needed nothing new. |

`Long.MAX_VALUE` was taken twice: a task without event time reports it, and an entry without a TTL expires at it. So a timer at that
time is moved down by 1 ms, and a record's watermark is capped below the end.

`FINISHED` is derived from the log: the first checkpoint with all partitions ended and all key groups at the end is the final epoch, and
the job has finished once the published epoch reaches it. That makes the state permanent, which has a trap. A second `keylane run` on
changed input would see the old `FINISHED` before its worker had checked anything. The commands therefore also wait for a checkpoint of
their own attempt.

## The last timers

A task fires 2,500 timers per epoch beyond those that records set, so that a burst does not delay the output of records. At the end of
the input, that left tasks idle. The tutorial's job, with 2,000,000 timers due at the end and 2 tasks, on a saturated machine:

| | Whole run, s |
|---|---|
| With the quota | 83, 67 |
| Without it after the end | 41, 31 |

This was the largest gap that timing the connectors showed. No format was more than 8 times slower than the record serializer, and each
is one library call, so they were left alone. The start of `keylane run` (3.5 s, about 9,200 classes and a Raft election) is the next gap.
A class data archive was not tried.

## What Nexmark found

Queries 4 and 5 passed in the harness, where a round takes no time, but q4 ran at 60 records per second in a real process. There were
three causes, all in flow control. The machine was saturated, which made each worse and the figures rough.

| Change | q4 afterwards |
|---|---|
| Rounds that finish no record do not count as CPU time per record. A task without keys had fallen to the lowest limit, and all senders share the smallest window. | 400 records/s |
| Credit is divided only among tasks that send | 10,000 records/s |
| Sources get the credit of the first exchange, not the lowest of all. The second stage saw few records, so its cold code gave it a limit of 24. | About 300,000 records/s, under less load |

The limit still comes from wall-clock time in cold code, and recovers only as records flow. `keylane run` therefore raises
`worker.max-drain-time` to 1 s, which took q4 from about 18 s to 14 s in one pair of runs.
