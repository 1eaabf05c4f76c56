# The output of timers bypassed the flow control of a chained operator

**Found by** a model's independent test with recorded histories. 2,000 timers whose output made the next operator write 400 KB each ended the worker with `OutOfMemoryError`, again after
each restart. With one slow key instead, no checkpoint completed for 100 s.

**Cause.** Only the sources waited for the credit of later exchanges. And the output of a timer has no offset, so its replay mark slowed the sources, not the timers, and disabled the detector.

**Fix.**

- `FragmentCredits` passes each exchange's credit back to all earlier fragments. `ChainedOutput` admits a timer only while the unsent output of timers, and the expected output of the running ones, fit that credit.
- The output of records is not charged to the timers, nor theirs to the sources. Both advance whenever there is credit, so neither starves. Together they can use the credit twice.
- Timers and their output get no marks. After a rollback, the [limit](history-6-series-of-rollbacks.md) of the overloaded flow stays at its minimum for as many records as the rollback repeats, at most 8,192.

**What remains.** If cheap records have raised the later operator's limit, the timers use it, and a burst costs one rollback, like [one of source records](known-16-rollback-of-a-burst.md).

**Test.** `BackpressureScenarioTest.admitsEachBurstOfTimersAtRateOfChainedOperator` and `rollsBackOnceIfSlowOutputOfTimersFollowsCheapRecords`. Without the fix, checkpoints paused for 27 to 39 s of simulated time.

**Cost.** A burst of timers with output starts at the next operator's limit, which doubles per checkpoint at best. From an idle operator, that adds about ten checkpoints to a burst of 10,000, by estimate.
