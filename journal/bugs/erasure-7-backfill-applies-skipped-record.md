# erasure-7: a backfill applied a skipped record

**Found by** a model that tested the commands of 0.4.0 (`backfill_applies_skipped_record.py`): a card's rolling count was 4, and its plain count 3.

**Cause.** A skip names a source, and a backfill reads the same partitions under another name.

**Fix.** A replay gets the skips of its live source, renumbered if that is a `HybridSource`.

Savepoints and exports omitted the skips, so a backfill after a restore or import still applied the record. Both now store each skip with the identity of its input, and the new job gets those whose input it reads.

A mirror has other offsets, so a restore on one dropped the skips. A portable savepoint now has the fingerprint of the position after each skipped record, and the restore finds the record by it.
`findOffset` would read the mirror to its end for each skip, in search of duplicates, so `Source.findRecord` omits that check. An offset without a record, such as a transaction marker, gets no fingerprint, which would identify the preceding record.

**What remains.** Nothing identifies the record if the savepoint is not portable, or the original no longer had it (`OffsetTranslationTest.failsToTranslateSkipOfExpiredRecord`). The restore names such a skip, and continues.
A backfill's history is other input, and needs its own skip.

**Tests.** `BackfillTest.omitsRecordThatLiveSourceHasSkipped`, `StoredPositionTest.keepsSkipInRestore`, `ExportOriginTest`, `OffsetTranslationTest.translatesPassedAndPendingSkips`.

**Cost.** The record is counted as skipped in both sources. The manifest and the header have a further field. A portable savepoint computes two fingerprints per skip, and its restore searches for one.
