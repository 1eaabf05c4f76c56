# watermarks-2: after an import, a late record deleted a partial match

**Found by** a model's test of the fix of [core-3](core-3-pattern-after-lowered-watermark.md), which caused it. The job stopped while a hot key's timers lagged, and each of 40 keys got a late record. After an import with another `key_group_count`, 30 keys matched. 0.4.0 matched all 40.

**Cause.** The import gives all keys the lowest watermark, so the ordering took the record as timely. The pattern then took the later partial match for one from before `lower-watermark`, and ended it.

**Fix.** A pattern has a cleanup watermark, as windows do. The import keeps the highest, the ordering drops records up to it, and `lower-watermark` resets it.

**Failed attempt.** The first test's late record fitted no step, so a filter removed it and the test passed.

**An export of 0.4.0** has no cleanup watermark for a pattern, but has that of each key group. If another key group count lowers those, the import derives it from the highest.

**Tests.** `TimerBurstOrderTest.keepsPartialMatchOfKeyThatWasAheadOfMergedKeyGroups` and `ExportHeaderTest.derivesCleanupWatermarkOfPatternForMergedKeyGroups`.

**Cost.** One more watermark per pattern in checkpoints and exports.
