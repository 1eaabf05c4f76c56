# A slow chained operator had every second checkpoint declined

**Found by** the simulation, and documented as a caveat. With a call of 100 ms per record in the second operator, a backlog caused 4 rollbacks with one worker, and 10 s without a checkpoint with two, in simulated time.

**Cause.** The sources paused only while a later exchange was exhausted. With one byte of credit there, they got the whole credit of the first exchange, which the fast first operator had earned.

**Fix.** Each fragment measures its output per byte of input (`ChainedOutput`). `FragmentCredits` divides the credit of a later exchange by that, and gives the sources the lowest result.

**What remained.** Each task that reads a partition may emit one record per checkpoint while there is credit, and a window holds at least 8 records. So an operator that needs about a second per record can still exceed
`checkpoint.timeout`. A task measures the ratio on its own keys, so it misjudges output that only another task's keys cause; an exhausted exchange still pauses it.

It was worse than that estimate. With one key in the chained operator, the longest gap between checkpoints was 9.5 s with one worker and 18.5 s with two for calls of 500 ms, and 25 s and 20 s for 900 ms, in simulated time.
Each run had one rollback.

**Failed attempt.** The floors seemed to be the cause. With a queue of 2 calls instead of 6, and no lowest limit of 4 records, the gaps rose to 27 to 43 s, and the test below failed with two workers.
An untested explanation: `SlowKeys` forgets a key whose queue runs empty, which a chained operator's does between epochs, and more often with a lower limit.

**Second fix.** A trace confirmed that explanation. At a limit of 5 records, 21 to 46 were unfinished: the limit rose whenever the queue was short, the window doubled it, and each epoch in earlier fragments used that credit.
`ChainedKeyLimit` keeps a limit of 4 for 16 records after a key's calls have filled its queue. Meanwhile, and before the first record has finished, the window covers one epoch.

| Longest gap with calls of 500 ms and two workers | |
|---|---|
| Before | 18.5 to 22.5 s, one rollback |
| Only the window of one epoch | 12.5 s |
| Only a limit of 4 while the queue is empty | 12 s, one rollback |
| Both, with the short window also at the start | 6 s |
| The same, with that limit also while the queue is short | 2 s |

Calls of 900 ms still give 9.9 s, without a rollback. The first epochs admit about 20 records before any is measured. The slow key still makes one call after another, and a backlog with 5% of calls of 100 ms took 19.6 s instead of 19.5 s.

**Third fix.** A trace of the records in each checkpoint showed two causes. The first epochs had 16 to 20 records, from the initial grants. Later, two epochs each used the window of 4 records, and a timeout merged them into one of 10 or 11.

- A later exchange starts with a window of one record. In a flow with external calls, it then grows with the finished records, up to 16.
- `ChainedKeyLimit` measures the time per record while records wait for their key. A slow key's window has what it finishes in 1 s, and that measurement keeps the key known although its queue is now too short for `SlowKeys`.

| Records in the first and in the largest later checkpoint, with calls of 900 ms | One worker | Two workers |
|---|---|---|
| Before | 16, 11 | 20, 11 |
| With the measured window | 6, 2 | 8, 4 |
| Also with the initial window | 2, 2 | 4, 4 |

110 calls took 98.3 s instead of 99.0 s with two workers, so the key stays busy.

**What remains.** Each task that reads a partition may add one record to an epoch, so a checkpoint takes one call per such task. Less needs the tasks of all workers to take turns, as behind [the admission token](record-2-token-throttles-job.md), which holds back their watermarks.

**Failed attempt at that.** At the credit of one record, the tasks that read a partition took turns by the epoch's number. A variant did so only for a minute after a task had lacked credit for 2 s.
The longest gap and the time for 110 calls, with four workers and eight partitions, in simulated time:

| Calls | Partitions with input | Before | Turns | Turns after a measured wait |
|---|---|---|---|---|
| 900 ms | 8 | 9.0 s, 104 s | 1.8 s, 98 s | 7.2 s, 99 s |
| 900 ms | 1 | 1.8 s, 100 s | 6.3 s, 105 s | 16.2 s, 100 s |
| 100 ms | 1 | 0.1 s, 11 s | 0.4 s, 27 s | 0.1 s, 11 s |
| 5 ms | 1 | 0.1 s, 1.4 s | 0.1 s, 4.8 s | 0.1 s, 1.4 s |

Turns remove the gap of the expected failure, but an idle task wastes its turn, so uneven input took up to 3.4 times as long. With the measurement, the gap stays at one call per task, presumably in the epochs before it.
Both also move the missed limit to the job with one busy partition; that was not traced. Neither was kept. A fix needs to know which tasks have input.

**Test.** `BackpressureScenarioTest.declinesNoCheckpointBehindSlowChainedOperator` and `completesEachCheckpointInTimeBehindSlowChainedKey`, the former expected failure, which now includes the first checkpoint.
`failsToCompleteCheckpointsInTimeIfManyTasksFeedSlowChainedKey` shows the rest.

**Cost.** The sources of a chained job also follow the growth of the later operators' limits, which now starts at one record instead of eight. The effect on throughput is not measured.
