# One rollback throttled a chained job for minutes

**Found by** a model's independent test of flow control, as a regression of the [limit after a rollback](history-6-series-of-rollbacks.md). With `checkpoint.interval=500ms`, 100 slow records
among 300,000 cheap ones made a chained job take 219 s. 0.2.0 took 45 s, with two rollbacks.

**Cause.** `ReplayLimit` doubled in about 22 round trips. In a chained job, a round trip is a checkpoint, so the recovery took longer in proportion to the interval.

**Fix.** While cheap records use the limit, it also doubles every 2 s, at most once per checkpoint. That is about the old rate at an interval of 100 ms. An expensive record takes all of this gain back,
and the gain does not bring the limit's expiry closer, so the protection against a second rollback lasts as long as before. Fewer records per increment were rejected, since that would weaken the limit of every job.

**Test.** `ReplayMarksTest.doublesUsedLimitEveryTwoSecondsUntilExpensiveRecord`, which fails without the gain. The job above took 68 s in one run on a loaded machine.

**Cost.** With a long interval, the part of a burst that follows seconds of cheap records is admitted at a higher limit, so its checkpoint takes longer. That is not measured.
The limit still applies from the first replayed record, and `status` does not name it.
