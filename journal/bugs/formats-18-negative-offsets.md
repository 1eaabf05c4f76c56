# A chained job reordered a source with negative offsets

**Found by** a model's independent test of files and formats. With offsets from -50 to 49, up to 55 of 100 records of one key ran out of order. A negative partition number restarted the job without end.

**Cause.** Origins sorted offsets as unsigned numbers, and nothing checked partition numbers.

**Fix.** Origins sort as signed numbers. They are not stored, so no format changes. A partition number that a record cannot carry stops the job with its value and the permitted range.

**Test.** `SourceOrderKeysTest`

**Cost.** None.
