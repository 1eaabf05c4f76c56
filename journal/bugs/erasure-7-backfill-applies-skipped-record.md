# erasure-7: a backfill applied a skipped record

**Found by** a model that tested the commands of 0.4.0 (`backfill_applies_skipped_record.py`): a card's rolling count was 4, and its plain count 3.

**Cause.** A skip names a source, and a backfill reads the same partitions under another name.

**Fix.** A replay gets the skips of its live source, renumbered if that is a `HybridSource`.

**What remains.** Savepoints and exports do not include the skips, so a backfill after a restore or import applies the record. The expected failure `StoredPositionTest.failsToKeepSkipInRestore` shows the lost skip. A backfill's history is other input, and needs its own skip.

**Test.** `BackfillTest.omitsRecordThatLiveSourceHasSkipped`.

**Cost.** The record is counted as skipped in both sources.
