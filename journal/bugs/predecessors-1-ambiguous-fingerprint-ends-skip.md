# predecessors-1: an ambiguous fingerprint ended a skip on a mirror

**Found by** a model's independent test of the fix of [erasure-7](erasure-7-backfill-applies-skipped-record.md), which had this gap (`tests/repro/inputs/mirror_backfill_of_expired_skip.py` with `CASE=duplicate` and `CASE=partial`).

**Symptom.** The restore dropped the skip, and a backfill counted its record. In the first case, the record that bounds an expired skip had a duplicate. In the second, the mirror still had the skipped record, but had lost its predecessor with the same timestamp.

**Cause.** Each failure of `Source.findRecord` meant that the mirror had lost the record.

**Fix.** It returns -1 if the partition has the record twice, or other records than expected with its timestamp. A passed skip then keeps the restored position as its bound, which suspends an earlier backfill.

**Tests.** `OffsetFingerprintsTest.reportsRecordAsAmbiguousUntilMirrorHasLostAllWithItsTimestamp` and `OffsetTranslationTest.boundsPassedSkipWithAmbiguousFingerprintByPosition`.

**Cost.** In these cases, a backfill of that partition must start at the restored position or later.
