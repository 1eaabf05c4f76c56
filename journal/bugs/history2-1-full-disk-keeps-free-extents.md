# history2-1: a disk stays full although a third of its data file is free

**Found by** a model's [independent test](../checks/history2.md), with `tests/repro/core/random_small_disks.py`.

**Symptom.** A job overwrote 41 MB of state on ext4 disks with 67 to 81 MB free, which meets the documented limit. The nodes ran as root. In three runs, nodes did not recover, and no answer was wrong:

| Trigger | State afterwards |
|---|---|
| One node's outage and repair | A source of the copy had 74 MB of runs in a file of 75 MB, and never caught up. |
| A savepoint beside a starved node | All three files had about 20 MB of free extents. Two nodes could not write a manifest, and the job stalled. |
| An export that is read slowly | Two files had 11 and 26 MB of usable free extents, and the job stalled. |

**Cause.** Snapshots keep replaced runs, so flushes extend the data file to the end of the disk. When the snapshots end, only merges and relocations can return that space. But none was admitted
while the file system lacked the space for a manifest, because a failed commit stops the store, which then cannot trim its log. That rule is older than this round.

- As root, the reserved blocks of ext4 are writable but do not count as free. So flushes continued without merges, and filled the free extents with overwritten values.
- A node without free space reports that it is discarding, so its peers with higher names keep their logs. That state never ended.
- On a disk that is full to the last block, the manifest really could not be written.

**Fix.** Each commit leaves `manifest.tmp` and `manifest.copy.tmp` behind, an eighth and 8 KiB larger than the manifest, and the next one overwrites them.
Merges into the free extents are admitted without free space, unless the commit at the store's opening has failed and none has succeeded since.

Rejected without building them:

- Flushes that leave a margin of free space: uncommitted segments in the log can take any margin.
- Keeping the previous manifest's blocks through a hard link: it has no race with other writers, but overwrites a file that a lost rename could make current again.

**Wrong guesses.** First the merge barrier of the absent replica, and then that merges of shards with snapshots waste the space. Those merges are what frees space when the snapshots end.
A first version admitted merges only after a commit during the shortage. Heap dumps of the other two stalls showed nodes that could not commit.

**Tests.** `MergeSpaceTest.mergesIntoFreeExtentsAndShrinksFileOnDiskWithoutFreeSpace` failed with "No space left on device" before. `FileStoreDiskTest.writesManifestsOverSpaceThatPreviousOnesReserved`
checks the reserved files. The [report](../checks/history2.md) has the runs on real processes.

**Cost.** Each commit writes two more files of a manifest's size to the page cache; not measured. If another writer takes the reserved blocks between the rename and their allocation,
or the file system copies on write, the store reopens once more, and then behaves as before. That was wrong until the fix of [disks2-2](disks2-2-reservation-starves-manifest-copy.md).

**Limit.** An export whose snapshots fill the disks fails, because a reopened store has lost them.
