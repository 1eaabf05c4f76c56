# lowered-3, lowered-4: a restore on a mirror drops a skip

**Found by** a model that read the assumption which the fix of [erasure-7](erasure-7-backfill-applies-skipped-record.md) had left.

**Steps.** `tests/repro/inputs/mirror_backfill_of_expired_skip.py --lacks-later-record`: the mirror has the skipped record, but not the later one that bounds it. A backfill counted 10 records instead of 9, in both runs.

**Cause.** Each failed search counted as proof that the mirror had lost the skipped record. A search also fails after compaction, and on a Kafka error. Duplicates were fixed at the same time, as predecessors-1.

**Fix.** A passed skip ends only on `ExpiredRecordException`, which a topic throws if it is empty or begins with a later timestamp. After any other failure, the skip keeps an `endOffset`, and a backfill from before it is suspended.

**Tests.** `OffsetTranslationTest.boundsPassedSkipUnlessRecordHasExpiredInMirror` was first an expected failure, and the script failed without the fix. `OffsetFingerprintsTest.reportsRecordAsExpiredOnlyIfMirrorBeginsAfterIt` covers the topic.

**Cost.** The API has one more exception. After a failed search, a backfill from before the restored position is suspended, also if compaction has removed the skipped record, or an application's own source reports an expired one with a plain `ConnectorException`.

**Open (lowered-4).** A skip that the job has yet to pass is still named and dropped if the savepoint has no fingerprint for it, or the search fails, as in a lagging mirror.
A record that still fails stops the job again, and can be skipped at its new offset. Any other is applied. `OffsetTranslationTest.failsToKeepPendingSkipWithoutFingerprint` is the expected failure; no real process has run it.
No fix was built, for lack of time. One is left to try: refuse that restore until the operator names the record's offset in the mirror or confirms the drop. A refusal without such an option would block a region's recovery.
