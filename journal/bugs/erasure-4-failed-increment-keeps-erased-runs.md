# An interrupted increment kept erased runs

**Found by** models' independent tests. In S3, an erasure exited with 0 and left the entries (erasure-4). In a directory, `status` showed "last byte gone" (operator-4).

**Cause.** An S3 increment referenced its base before it was registered. Each increment kept all runs of its base until its commit, also those that the purge had replaced.

**Fix.** An increment shares runs only after its registration, and only those that a replica has at the pinned checkpoint. An erasure names an unlisted, incomplete savepoint that shares objects, as 0.4.0 left them, and rewrites the base only once that is deleted.

**Test.** `BucketUpdateTest.referencesNoRunOfBaseBeforeIncrementIsRegistered` and `keepsRunsOfBaseForInterruptedIncrementOnlyIfItNeedsThem`, `RunFileTest.sharesBaseFileOnlyByLinksOfCommand`.

A savepoint that was interrupted before a purge, repeated after it and interrupted again still kept the first attempt's runs under the later checkpoint, so `status` did not wait for it.
[The fix of operator-6](operator-6-failed-round-fills-backup-disk.md) deletes them before it registers that checkpoint. A purge waits for the first attempt's pin, so that attempt has ended by then.

**Cost.** An increment lists each replica's runs once more.
