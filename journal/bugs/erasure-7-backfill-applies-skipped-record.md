# erasure-7: a backfill applied a skipped record

**Found by** a model that tested the commands of 0.4.0 (`backfill_applies_skipped_record.py`): a card's rolling count was 4, and its plain count 3.

**Cause.** A skip names a source, and a backfill reads the same partitions under another name.

**Fix.** A replay gets the skips of its live source, renumbered if that is a `HybridSource`.

Savepoints and exports omitted the skips, so a backfill after a restore or import still applied the record. Both now store each skip with the identity of its input, and the new job gets those whose input it reads.

**What remains.** A mirror has other offsets, so a restore on one drops the skips (`ExportOriginTest.failsToKeepSkipOnMirror`). A fingerprint per skip would make the restore read the mirror from the oldest skip on; that was not built.
A backfill's history is other input, and needs its own skip.

**Tests.** `BackfillTest.omitsRecordThatLiveSourceHasSkipped`, `StoredPositionTest.keepsSkipInRestore`, `ExportOriginTest`.

**Cost.** The record is counted as skipped in both sources. The manifest and the header have a further field.
