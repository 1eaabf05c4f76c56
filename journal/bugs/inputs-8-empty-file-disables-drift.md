# inputs-8: one empty file disabled the drift limit

**Found by** a model's [test of the connectors](../checks/inputs.md). With an empty last file, the job read all 50,000 events ahead of the watermark instead of 70.

**Cause.** A reader of files paused only if each unended file was ahead. A file without event times has no watermark, so it never was.

**Fix.** Only the files that hold back the watermark decide. That covers a file with only a header, or only filtered records.

**Test.** `SequentialSourceTest.limitsDriftDespiteEmptyPartition`.

**Cost.** None.
