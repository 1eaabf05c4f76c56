# Each window end restarted a chained job with a slow key

**Found by** a model's independent test of the job API: 5 restarts in 5 windows, none of which made the burst smaller.

**Cause and fix.** As for [the output of timers](history-2-timers-bypass-chained-credit.md). A window's timers now wait for the credit of the next operator, which measures its slow key first.

**Test.** `BackpressureScenarioTest.admitsEachBurstOfTimersAtRateOfChainedOperator`: two bursts without a restart.
