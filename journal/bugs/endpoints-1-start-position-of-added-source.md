# endpoints-1, cases-3: a pattern's new topic lost its first records with `startAtLatest()`

**Found by** two models that tested 0.4.0 (`pattern_new_topic_latest.py`): 1 of 101 records had a result.

**Cause.** Each new source started where a new job would, although the start position is documented only for a new job. That held for any source that an upgrade, restore or import added.

**Fix.** `OffsetRange.firstOffset` declares where an existing job starts the source: for Kafka, the oldest record, or an offset of `startAtOffsets`. `PositionPlanner` uses it unless the job has no checkpoint and no other stored source.

**Rejected.** Offset 0, as for an added partition, fails on a topic that retention has trimmed. A time from `startAtTimestamp` may be computed at each start, and then loses records as "latest" does.

**Test.** `StoredPositionTest.appliesStartPositionOnlyToNewJob`, `KafkaSourceTest.declaresRangeThatIsIndependentOfStartPosition`.

**Cost.** An added source that should omit its backlog needs `startAtOffsets`.
