# imports-1: an import with a lowered watermark kept later windows closed

**Found by** a model's review of the import's code.

**Symptom.** With `min_watermark` lowered to 50, the imported job had the cleanup watermark 1000, up to which window operators reject records as late.

**Cause.** `lower-watermark` resets the cleanup watermarks, and the import took them from the header unchanged.

**Fix.** A checkpoint's cleanup watermark exceeds its operator's watermark by at most 1 ms, so the import ignores a higher one.
That requires the header to have each operator's true watermark. The export omitted that of an operator which was declared again and is still at the watermark of its removal, and now writes it.
A `min_watermark` below all `key_group_watermarks` had no effect, and is refused.

**Limit.** A watermark that is lowered to exactly 1 ms below the cleanup watermark equals that of a checkpoint between two timers of one time, so windows with that latest time stay closed.

**Tests.** `ExportHeaderTest.keepsCleanupWatermarkUnlessWatermarkIsLowered`, `keepsWatermarksOfOperatorThatWasDeclaredAgain` and `refusesLoweredWatermarkThatKeyGroupWatermarksOverride`.

**Cost.** None known.

**Replaced,** with its tests, by [a declared lowering](imports-8-edited-watermarks.md).
