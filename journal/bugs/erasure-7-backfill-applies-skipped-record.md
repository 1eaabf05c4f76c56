# erasure-7: a backfill applied a skipped record

**Found by** a model that tested the commands of 0.4.0 (`backfill_applies_skipped_record.py`): a card's rolling count was 4, and its plain count 3.

**Cause.** A skip names a source, and a backfill reads the same partitions under another name.

**Fix.** A replay gets the skips of its live source, renumbered if that is a `HybridSource`.

Savepoints and exports omitted the skips, so a backfill after a restore or import still applied the record. Both now store each skip with the identity of its input, and the new job gets those whose input it reads.

A mirror has other offsets, so a restore on one dropped the skips. A portable savepoint now has the fingerprint of the position after each skipped record, and the restore finds the record by it.
`findOffset` would read the mirror to its end for each skip, in search of duplicates, so `Source.findRecord` omits that check. An offset without a record, such as a transaction marker, gets no fingerprint, which would identify the preceding record.

Each skipped record expires in the original at last, so a schedule then lost its fingerprint. A savepoint now keeps those of its base, and a round those of [any in its parent](erasures-2-schedule-loses-fingerprint-of-skip.md), also after a key's rotation
(`translatesSkipOfExpiredRecordWithFingerprintOfEarlierSavepoint`).

**A record that nothing identifies.** The savepoint may not be portable, or the original may have lost the record before the first portable one. A tester found two more ways: the savepoints with its fingerprint are pruned, or are in another parent
(`mirror_drops_skip_of_expired_record.py`, cases `prune` and `restore,move`). Offsets cannot be counted back, because the original's markers and aborted records have expired too.
The restore now keeps such a skip with an unknown offset and an `endOffset` that follows its record. A backfill that starts below that is suspended: its state stays incomplete, the live input continues, and `status` names the offset.
A portable savepoint bisects for the first position that the original still identifies, to within 1% of the retained input, and later ones keep that fingerprint. Without one, the bound is the restored position. A running replay that has passed the record lowers it.
If the mirror lacks that later record too, the skip ends, as it does if the mirror lacks an identified record. That assumed retention, which [lowered-3](lowered-3-mirror-drops-skip.md) now checks.

| Rejected, and not built | Why |
|---|---|
| A hash from the time of the skip | Each job would keep an unencrypted hash of a card's record in the coordinators' logs and all savepoints, where no erasure by key finds it. |
| The record's timestamp and index | Without a hash, a duplicate in the mirror would select another record. The skips of 0.4.0 have neither. |
| Refusing the restore | It would block a region's recovery for a record that the mirror has usually lost too. |
| The restored position as the only bound | One skip of any age would block each backfill from before the recovery. |

A backfill's history is other input, and needs its own skip.

**Tests.** `BackfillTest.omitsRecordThatLiveSourceHasSkipped`, `StoredPositionTest.keepsSkipInRestore`, `ExportOriginTest`, `OffsetTranslationTest.translatesPassedAndPendingSkips`, `boundsSkipOfExpiredRecord` (the former expected failure), `BackfillSuspensionTest`,
and `tests/repro/inputs/mirror_backfill_of_expired_skip.py`.

**Cost.** The record is counted as skipped in both sources. The manifest and the header have a further field. A portable savepoint computes two fingerprints per skip, and its restore searches for one.
The bisection adds a fingerprint per step. A mirror with a longer retention cannot supply a backfill before the bound, even if it has lost the skipped record.
