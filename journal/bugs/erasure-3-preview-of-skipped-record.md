# erasure-3, broadcast-9: a preview had effects

**Found by** two models' independent tests. After `keylane skip` of a file's first record, whose time was too high, the windows counted 1,001 of 200,000 payments (erasure-3). A function's counter showed 149 for 100 records in 50 files (broadcast-9).

**Cause.** `previewRecord` had no offset, so it could not omit a skipped record. The meters knew only shadows as speculative.

**Fix.** `previewRecord` takes the offset, and counters and histograms ignore a preview.

Omitting skipped records is not enough: between the end of one file and the failure of the next one's first record, a checkpoint could store that record's watermark. So a preview permits at most the highest watermark that a processed record of the source has caused in the task.

**Left.** Before the skip, the watermark may pass records that are late only behind the skipped one, as far as the earlier files reach.

**Tests.** `SequentialSourceTest.omitsSkippedRecordFromPreview`, `raisesNoWatermarkWithRecordThatIsSkippedAfterItsPreview` and `countsNoPreviewInMetrics`.

**Cost.** A custom reader that previews must pass the offset.
