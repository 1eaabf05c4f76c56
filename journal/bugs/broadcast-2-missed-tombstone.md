# broadcast-2: a worker that missed a tombstone kept the rule

**Found by** a model that tested broadcast state in 0.4.0 (`missed_tombstone_keeps_rule.py`). A worker was paused until the cleaner had removed a tombstone, and kept the rule for good.

**Cause.** A gap only raised the start of the history.

**Fix.** A removal of unread records after the load freezes the table at its complete time, and a new load replaces it (`ReloadableTable`). A load that meets a removal after `delete.retention.ms` begins again.

**Tests.** `BroadcastScenarioTest.reloadsAfterMissingTombstone` and `repeatsLoadThatOutlastsTombstones`, `KafkaBroadcastSourceTest.refusesTopicThatDropsTombstonesAtOnce`.

**Cost.** Two copies of the table during a reload. A `delete.retention.ms` below a minute is refused, and a load that always outlasts it never ends.
