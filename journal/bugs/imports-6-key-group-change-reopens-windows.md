# imports-6: an import with another `key_group_count` opened closed windows

**Found by** a model's independent test of the fix of imports-1, which caused it.

**Symptom.** The key groups' watermarks differed in the export. After the documented edit, late records gave 5 of 31 published windows a second result.

**Cause.** The edit leaves the lowest watermark beside the highest cleanup watermark, which the import took for a lowered watermark.

**Fix.** A cleanup watermark is ignored only if it also exceeds the watermark of each partition that has not ended. A lowering removes those, and this edit keeps them.

**Test.** `ExportHeaderTest.keepsCleanupWatermarkOfMergedKeyGroups`.

**Cost.** None.

**Replaced,** with its tests, by [a declared lowering](imports-8-edited-watermarks.md).
