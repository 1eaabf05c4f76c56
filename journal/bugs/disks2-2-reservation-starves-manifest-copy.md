# disks2-2: one manifest's reserved space left none for the other

**Found by** a model that read the fix of [history2-1](history2-1-full-disk-keeps-free-extents.md), which caused it, and shown with `tests/repro/core/upgrade_on_full_disk.py`.

**Symptom.** A storage node of 0.4.0 with 4 or 8 KiB free never opened its store on this release, and so could not trim its log. 0.4.0 opened it.

**Cause.** After the first copy's rename, its reservation took the block that the rename had freed. The second copy then failed, also in each later attempt, and a store whose copies differ must commit before it opens.
By the code, a full disk has the same effect once another writer has taken the second copy's reserved blocks.

**Fix.** Both temporary files are written before either is renamed. A lack of space thus leaves equal copies, with which the store opens without a commit.

**Rejected.** Reserving after both renames, or one reserved file for both: another writer could still take the space between the two copies.

**Test.** `FileStoreDiskTest.keepsBothManifestsIfOneCannotBeWritten` failed before.

**Cost.** Without reserved files, a commit needs free space for two manifests instead of one.

**Also.** A quarantined store kept its reserved files, which failed both cases of `DirectoryStoreProviderTest` in CI. The quarantine now deletes them, and the test is unchanged.
