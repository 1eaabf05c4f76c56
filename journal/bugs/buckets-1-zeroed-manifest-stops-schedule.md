# A manifest with a zeroed first sector still failed each later round

**Found by** a model's independent test of the fix of [listed-14](listed-14-damaged-manifest-stops-schedule.md) (buckets-1), in a directory and in S3.
After the first 512 bytes of the newest manifest were zeroed, `savepoint schedule` and `savepoint verify` ended with "CharConversionException: Invalid UTF-32 character", and named no file.

**Cause.** Jackson takes leading zeros for UTF-32, and its decoder throws an `IOException` that is no `JacksonException`. The series took that for a failed read instead of a damaged manifest.

**Fix.** `ManifestEnvelope` reports that manifest as damaged.

**Test.** `SavepointSeriesTest.continuesAfterManifestWhoseFirstSectorIsZeroed`.

**Cost.** None.
