# Timers before a chained operator waited for the checkpoint interval

**Found by** a model's independent test of flow control, as a regression of the [credit for the output of timers](history-2-timers-bypass-chained-credit.md). With `checkpoint.interval=1s`,
50,000 timers before a cheap chained operator took 13 s. 0.2.0 took 0.6 s.

**Cause.** The operator's limit doubles when it finishes records, and it gets them only at a barrier. So each of 13 doublings took one interval.

**Fix.** A fragment requests a checkpoint when its timers wait for credit and the current epoch holds their output. A higher initial limit was rejected, since it would admit a burst of slow output again.

**Test.** `BackpressureScenarioTest.requestsCheckpointsWhileTimersWaitForChainedOperator`, which timed out without the fix.

**Cost.** While timers wait for a chained operator, checkpoints follow each other sooner than `checkpoint.interval`.
