# The runs of a failed round kept the backup disk full

**Found by** a model's independent test of the operator's tools (operator-6). Another file made one round fail. After its deletion, each round still failed with "No space left on device".

**Cause.** A savepoint deleted the runs of its earlier attempts only after its manifest, also those that the storage nodes had replaced.

**Fix.** In a directory, a command deletes the run files that no replica has at its pinned checkpoint, before it registers that checkpoint and copies anything.
So erased runs of an earlier attempt no longer stay under a later checkpoint either, which remained of [erasure-4](erasure-4-failed-increment-keeps-erased-runs.md).
An unchanged `wrapped-key` is not written again, since that needs a free block.

**Test.** `SavepointDirectoryTest.deletesOnlyOutdatedRunsOfEarlierAttemptBeforeItCopies`, `completesSavepointAfterUnsyncedRunOfEarlierPinIsDeleted` and `keepsKeyFileOfEarlierAttemptWithSameKey`; `tests/repro/operator/full_backup_disk_blocks_schedule.py`.

**In object storage,** no lock tells an interrupted command from a running one, and overlapping rounds that deleted each other would never complete. So the references name their checkpoint, and an attempt has ended once the storage nodes lack that pin.
A command takes over the runs that its own pin has, and deletes the ended attempts, its own earlier ones too; see [the design](../object-store-collection.md#the-manifests-upload-as-a-fence).
If the bucket refuses that write and they have outdated runs, it deletes them whole, and tries again.
`BucketRaceTest.deletesOnlyOutdatedRunOfEarlierAttemptBeforeManifest`, `completesSavepointAfterOutdatedRunHasExhaustedQuota` and `keepsAttemptWhoseCheckpointIsStillPinned` test it, with simulated pins.
On a local cluster, a savepoint that failed before and after an erasure lost the purged shard's run and kept the other, a held command survived an overlapping one, and three deletions emptied a bucket that refused all writes.

**Cost.** A repeated command lists each replica's runs once more, and deletes the copied runs that only an unreachable replica has.
An increment or a repeated command now pins again before it copies anything if no replica of one shard answers.
