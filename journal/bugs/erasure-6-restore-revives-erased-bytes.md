# erasure-6: the status showed "last byte gone" while storage nodes held erased entries

**Found by** a model that tested the commands of 0.4.0 (`restore_revives_erased_bytes.py`): 12 of 20 erased cards were in the storage nodes' files.

**Cause.** A savepoint from between a deletion and its purge has the entries below their tombstones. The erasure waited for that savepoint, but not for a job that was restored from it.

**Fix.** When an imported or restored job succeeds that of an incomplete erasure, also under another name, the coordinators move the erasure to it and purge all its shards. Savepoints that were clean by then are not waited for again.
An unfinished import delays the completion, and a discarded one causes a purge of its files.

**Rejected.** A mark in the manifest. Savepoints of 0.4.0 lack it, and the original erasure would still have been shown as complete.

**Tests.** `ErasureProgressTest.purgesJobThatWasRestoredFromSavepointWithErasedBytes` and `waitsForUnfinishedRestoreAndPurgesItsFilesAfterDiscard`.

**Cost.** One purge of all shards after each restore or import during an incomplete erasure, and a field in its record. A shadow job or another cluster remains beyond an erasure's reach.
