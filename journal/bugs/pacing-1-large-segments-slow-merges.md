# pacing-1: segments in parts did not raise the rate of merges

**Found by** a model's review of the fix of [storage-10](storage-10-large-segment-exhausts-heap.md).

**Symptom.** In a store test, the merge of 20 such segments ran at the minimum of 16 MiB/s. Overwritten entries thus stayed on disk longer, until 30 runs lifted the limit. No result was wrong.

**Cause.** Merges are paced by the flush rate, and `LargeSegmentWriter` did not report its runs.

**Fix.** It reports the merged run, as a flush does.

**Test.** `LargeSegmentWriterTest.mergesAtRateOfSegmentsInParts`.

**Cost.** None known.
