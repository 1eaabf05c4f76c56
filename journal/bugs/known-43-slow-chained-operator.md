# A slow chained operator had every second checkpoint declined

**Found by** the simulation, and documented as a caveat. With a call of 100 ms per record in the second operator, a backlog caused 4 rollbacks with one worker, and 10 s without a checkpoint with two, in simulated time.

**Cause.** The sources paused only while a later exchange was exhausted. With one byte of credit there, they got the whole credit of the first exchange, which the fast first operator had earned.

**Fix.** Each fragment measures its output per byte of input (`ChainedOutput`). `FragmentCredits` divides the credit of a later exchange by that, and gives the sources the lowest result.

**What remains.** Each task that reads a partition may emit one record per checkpoint while there is credit, and a window holds at least 8 records. So an operator that needs about a second per record can still exceed
`checkpoint.timeout`. A task measures the ratio on its own keys, so it misjudges output that only another task's keys cause; an exhausted exchange still pauses it.

**Test.** `BackpressureScenarioTest.declinesNoCheckpointBehindSlowChainedOperator`

**Cost.** The sources of a chained job also follow the growth of the later operators' limits. The effect on throughput is not measured.
