# A node whose store and log filled its disk kept reopening the store

**Found by** a model's independent test of the storage fixes, with 20 MB of live state on disks of 160 and 195 MiB. After its peers had returned, the job ran with right results, but the full node kept its log and reopened its store every 1 to 2 s for the 60 s observed.
In other runs, the store grew to over 100 MiB and stalled the job beside an absent node.

**Causes.**

1. Any failed write stopped the store. A due merge started at each opening, and so closed the store before the log was trimmed.
2. Compaction ignored the free space. Overwritten values were merged only from four runs on, and later still while a merge barrier waited for an absent replica. When each flush overwrites the whole state, that is four or more copies.
3. The data file kept its peak size, because the merged run was at its end. The log cannot use the free extents below it.

**Fix.** [The store](../../docs/internals/lsm-store.md) now measures the free space. A merge starts only if its estimated output fits. One that fills the disk nevertheless is abandoned and repeated later, as is the copy of a peer's run.
When space is scarce, overwritten values are merged early and across the barrier, and runs move down so that the file shrinks.

**Rejected.** Abandoning alone: each attempt would fill the disk, and a concurrent flush could pin the end of the file. Punching holes: a flush could then fail inside the file, and a purge would have to allocate the holes to overwrite them.

**Unchanged.** A flush that does not fit stops the store. So does a merge for which a purge, a restore or a flush waits, because a silent wait would hide the full disk.

**Tests.** `MergeSpaceTest` has a test for each rule, which fails without it. The 150 store seeds passed once with the early merges and relocations forced on.
The finder's script passed 3 of 3 runs on 160 MiB, with a store of 43 to 57 MiB at their ends; before, it failed 5 of 5.

**Cost.** On a disk that is nearly full, overwritten state is rewritten up to twice as often, a run may be rewritten once more, and a replica that returns may have to copy whole shards. Not measured.
