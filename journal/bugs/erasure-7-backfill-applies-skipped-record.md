# erasure-7: a backfill applied a skipped record

**Found by** a model that tested the commands of 0.4.0 (`backfill_applies_skipped_record.py`): a card's rolling count was 4, and its plain count 3.

**Cause.** A skip names a source, and a backfill reads the same partitions under another name.

**Fix.** A replay gets the skips of its live source, renumbered if that is a `HybridSource`.

Savepoints and exports omitted the skips, so a backfill after a restore or import still applied the record. Both now store each skip with the identity of its input, and the new job gets those whose input it reads.

A mirror has other offsets, so a restore on one dropped the skips. A portable savepoint now has the fingerprint of the position after each skipped record, and the restore finds the record by it.
`findOffset` would read the mirror to its end for each skip, in search of duplicates, so `Source.findRecord` omits that check. An offset without a record, such as a transaction marker, gets no fingerprint, which would identify the preceding record.

Each skipped record expires in the original at last, so a schedule then lost its fingerprint. A savepoint now keeps those of its base, and a round those of [any in its parent](erasures-2-schedule-loses-fingerprint-of-skip.md), also after a key's rotation
(`translatesSkipOfExpiredRecordWithFingerprintOfEarlierSavepoint`, which does not cover the writer's part).

**What remains.** Nothing identifies the record if the savepoint is not portable, or the original lost it before the first portable one (`failsToTranslateSkipOfExpiredRecord`). The restore names such a skip, and continues.
Offsets cannot be counted back, because the original's markers and aborted records have expired too. A hash from the time of the skip would help. It was not built: each job, with a mirror or not, would then keep
an unencrypted hash of a card's record in the coordinators' logs and in all savepoints and exports, where no erasure by key finds it. `--portable` is the operator's consent to such hashes.
Refusing the restore would block a region's recovery for a record that the mirror has usually lost too.
A second model accepted that argument only for savepoints that are not portable, so the other case stays a known issue. Two options are untried: store the record's timestamp and its index among equal ones, which needs no hash; or refuse only the backfill.
A backfill's history is other input, and needs its own skip.

**Tests.** `BackfillTest.omitsRecordThatLiveSourceHasSkipped`, `StoredPositionTest.keepsSkipInRestore`, `ExportOriginTest`, `OffsetTranslationTest.translatesPassedAndPendingSkips`.

**Cost.** The record is counted as skipped in both sources. The manifest and the header have a further field. A portable savepoint computes two fingerprints per skip, and its restore searches for one.
