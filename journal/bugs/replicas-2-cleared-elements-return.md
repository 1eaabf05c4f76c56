# Cleared elements returned beside a lagging chained operator

Found by a model's independent test of `state lower-watermark`.

**Symptom.** In a job with a window that has two days of allowed lateness and feeds another operator, a lowering restored elements that had expired and were then cleared.

**Cause.** A clearing skipped the elements that were expired at the confirmed watermark, as if they were reclaimed. Storage reclaims only up to the lowest watermark of all operators and of
all tasks of the worker. Elements between the two were neither deleted nor reclaimed.

**Fix.** A clearing deletes every element that storage or the task's view still has, whatever its expiry. Storage returns no reclaimed entry, so the task needs no estimate of what is reclaimed.

**Rejected.** Clearing from the last staged watermark: only the worker knows it, and a lowering or an added operator decreases it.

**Test.** `WatermarkScenarioTest.keepsElementsDeletedThatWereClearedWhileChainedOperatorLags`.

**Cost.** A clearing scans again whenever a read has dropped an expired element from the view, and may write deletes for cached elements that are already reclaimed. Not measured.
