# A slow chained operator had every second checkpoint declined

**Found by** the simulation, and documented as a caveat. With a call of 100 ms per record in the second operator, a backlog caused 4 rollbacks with one worker, and 10 s without a checkpoint with two, in simulated time.

**Cause.** The sources paused only while a later exchange was exhausted. With one byte of credit there, they got the whole credit of the first exchange, which the fast first operator had earned.

**Fix.** Each fragment measures its output per byte of input (`ChainedOutput`). `FragmentCredits` divides the credit of a later exchange by that, and gives the sources the lowest result.

**What remains.** Each task that reads a partition may emit one record per checkpoint while there is credit, and a window holds at least 8 records. So an operator that needs about a second per record can still exceed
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

**Test.** `BackpressureScenarioTest.declinesNoCheckpointBehindSlowChainedOperator` and `completesCheckpointsInTimeBehindChainedCallsOfHalfSecond`, the former expected failure.
`failsToCompleteCheckpointsInTimeBehindChainedCallsOfAlmostOneSecond` shows the rest.

**Cost.** The sources of a chained job also follow the growth of the later operators' limits. The effect on throughput is not measured.
