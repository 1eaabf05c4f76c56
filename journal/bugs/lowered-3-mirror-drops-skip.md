# lowered-3, lowered-4: a restore on a mirror drops a skip

**Found by** a model that read the assumption which the fix of [erasure-7](erasure-7-backfill-applies-skipped-record.md) had left.

**Steps.** `tests/repro/inputs/mirror_backfill_of_expired_skip.py --lacks-later-record`: the mirror has the skipped record, but not the later one that bounds it. A backfill counted 10 records instead of 9, in both runs.

**Cause.** Each failed search counted as proof that the mirror had lost the skipped record. A search also fails after compaction, and on a Kafka error. Duplicates were fixed at the same time, as predecessors-1.

**Fix.** A passed skip ends only on `ExpiredRecordException`, which a topic throws if it is empty or begins with a later timestamp. After any other failure, the skip keeps an `endOffset`, and a backfill from before it is suspended.

**Tests.** `OffsetTranslationTest.boundsPassedSkipUnlessRecordHasExpiredInMirror` was first an expected failure, and the script failed without the fix. `OffsetFingerprintsTest.reportsRecordAsExpiredOnlyIfMirrorBeginsAfterIt` covers the topic.

**Cost.** The API has one more exception. After a failed search, a backfill from before the restored position is suspended, also if compaction has removed the skipped record, or an application's own source reports an expired one with a plain `ConnectorException`.

## lowered-4: a skip that the job has yet to pass

**Symptom.** The restore named and dropped it if the savepoint had no fingerprint for it, or the search failed, as in a lagging mirror. In `tests/repro/inputs/mirror_drops_pending_skip.py`, the job then published 7 results instead of 6.

**Fix.** Nothing identifies that record, so the restore is refused before it changes anything. `--drop-skips` confirms the drop, because a plain refusal would block a region's recovery. `--portable` reports such a skip with exit code 1.

**Tests.** The script fails without the fix, and its control passes. `OffsetTranslationTest.refusesPendingSkipWithoutFingerprint`, `refusesPendingSkipThatMirrorLacks` and `reportsPendingSkipThatInputDoesNotIdentify` fail if no skip counts as pending.

**Cost.** One more option. While a skip names an offset beyond the topic's end, each portable savepoint exits with 1.
