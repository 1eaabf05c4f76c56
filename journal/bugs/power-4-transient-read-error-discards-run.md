# One failed read at a start discarded an intact run

Found by a model's independent test of durability.

**Symptom.** After one `EIO` on each replica, the shard was lost for good, although no disk had lost a byte.

**Cause.** A failed read counted as corruption, and the start replaced the run's reference in the manifest with `LOST` and freed its extents.

**Fix.** A read is tried three times. A run that still cannot be opened stays in the manifest, and each start tries again. Its extents are unknown, so the file's free space is withheld until the shard is replaced.
An erasure waits for that too. Such shards load last, so that after a truncation their old references cannot displace newer runs.

**The same mistake elsewhere.** A failed sync of the data file now fails all later ones, because the committer and an erasure sync concurrently and the kernel tells only one (no test).
A start reads the last log file with direct I/O, because after a failed fsync the page cache has records that the disk lacks.

**Tests.** `LsmCorruptionTest.opensRunAgainAfterStartsAtWhichItWasUnreadable`, `LogRecoveryTest.ignoresCachedRecordsThatFailedFsyncHasNotWritten`. The retries have only the test on real processes.

**Cost.** A bad sector delays a read by 60 ms. The data file grows instead of reusing space while a run is unopened. Manifest version 5.
