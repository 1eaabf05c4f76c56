# An unreadable sector in one log file kept a storage node out for good

Found by a model's independent test of the state service.

**Symptom.** The node reopened its directory each second, and named no file.

**Cause.** The recovery read each file in one call, and took its failure for one of the whole disk.

**Fix.** It reads 1 MiB at a time, tries three times, and then skips those bytes like damaged records, with a warning that names the file. The error may be transient, so such a file is not
truncated, and not deleted until all shards are current or the disk is full.

**Test.** `LogRecoveryTest.skipsUnreadableFileAndKeepsItForNextStart`. **Cost.** One more copy of the log's bytes at a start; not measured.
