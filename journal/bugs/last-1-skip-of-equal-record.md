# last-1: a restore on a mirror dropped the skip of a record that equals its predecessor

**Found by** a model's [independent test](../checks/last.md) of the fix of [lowered-4](lowered-3-mirror-drops-skip.md), which had this gap: `tests/repro/inputs/mirror_drops_skip_of_equal_record.py`.

**Symptom.** The skipped record had the key, value and timestamp of its predecessor, and retention had removed an earlier record with that timestamp. The savepoint reported nothing, the restore was not refused, and the job published 3 results instead of 2.

**Cause.** Equal fingerprints before and after an offset counted as proof that it has no record, as at a transaction marker. After retention, a fingerprint has no count, so it is also equal after two equal records.

**Fix.** That proof also needs the original to locate the fingerprint at an earlier offset. Otherwise the skip has no fingerprint: a pending one needs `--drop-skips`, and a passed one keeps an `endOffset`.

**Tests.** The script and `OffsetTranslationTest.keepsSkipOfRecordThatEqualsItsPredecessor` failed without the fix.

**Cost.** One search per portable savepoint for each skip of an offset without a record. If that search fails, as before a partition's first record, the skip counts as that of an unidentified record.
