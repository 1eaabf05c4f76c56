# A slow chained operator had every second checkpoint declined

**Found by** the simulation, and documented as a caveat. With a call of 100 ms per record in the second operator, a backlog caused 4 rollbacks with one worker, and 10 s without a checkpoint with two, in simulated time.

**Cause.** The sources paused only while a later exchange was exhausted. With one byte of credit there, they got the whole credit of the first exchange, which the fast first operator had earned.

**Fix.** Each fragment measures its output per byte of input (`ChainedOutput`). `FragmentCredits` divides the credit of a later exchange by that, and gives the sources the lowest result.

**What remains.** Each task that reads a partition may emit one record per checkpoint while there is credit, and a window holds at least 8 records. So an operator that needs about a second per record can still exceed
`checkpoint.timeout`. A task measures the ratio on its own keys, so it misjudges output that only another task's keys cause; an exhausted exchange still pauses it.

It is worse than that estimate. With one key in the chained operator, the longest gap between checkpoints was 9.5 s with one worker and 18.5 s with two for calls of 500 ms, and 25 s and 20 s for 900 ms, in simulated time.
Each run had one rollback. `BackpressureScenarioTest.failsToCompleteCheckpointsInTimeBehindChainedCallsOfHalfSecond` shows it.

**Failed attempt.** The floors seemed to be the cause. With a queue of 2 calls instead of 6, and no lowest limit of 4 records, the gaps rose to 27 to 43 s, and the test below failed with two workers.
An untested explanation: `SlowKeys` forgets a key whose queue runs empty, which a chained operator's does between epochs, and more often with a lower limit.

**Test.** `BackpressureScenarioTest.declinesNoCheckpointBehindSlowChainedOperator`

**Cost.** The sources of a chained job also follow the growth of the later operators' limits. The effect on throughput is not measured.
