# space-1: overwritten values fill a small disk

**Found by** a model's independent test of the fix of [disputes-2](disputes-2-compaction-fails-on-full-disk.md).

**Symptom.** A job overwrote 92 MiB of state in 4 shards, on three disks of 175 MiB. The stores reached 163 to 171 MiB and the job stalled, in 2 of 2 runs. With 32 shards it finished. No result was wrong.

**Cause.** Where space is scarce, a shard is merged once a third of it is overwritten. If the shard is a large share of the disk, that merge no longer fits, and flushes take the rest.

**Failed attempt.** A shard was merged from a tenth on, if its merge would soon no longer fit. That passed the test below, but the real job still stalled in 2 of 2 runs, with stores of 133 to 160 MiB and logs in the remaining space.
A smaller variant of the test, whose second flush followed the first at once, also still filled its disk. The change was undone. Flushes, merges and the log reserve no space against each other, which a fix probably needs.

## The fix

The job was rebuilt: 47,000 values of 2,000 bytes, 12 MB/s of overwrites, three tmpfs disks of 175 MiB, and three busy cores. Each row adds to the one before, and is one run.

| Change | Result, of 141,000 records per partition |
|---|---|
| None | Stalled at 42,925, with stores of 160 to 166 MiB |
| `SpaceReservations`: the most overwritten shard is merged while that still fits, and flushes, other merges and the log leave it the space | Stalled at 65,751 and at 75,346 |
| New tables are shortened to fit the free extents. A unit test had 2 MB free in extents of 106 KB, and merges failed with tables of 248 KB. | Stalled at 34,037, beside a second cluster. The log was full, and the data file had 40 MB free. |
| The log keeps a quarter of what live entries leave. A quarter of the free space had shrunk with each merge. A disk does not count as full if a flush fits in the free extents. | Stalled at 35,249, beside a second cluster. A snapshot of the scrub held a replaced run of 24 MB. |
| The scrub closes its snapshots when they hold needed space, and relocation shrinks the file further | Finished, with three failed log writes and one reopened store |
| The scrub closes them before the merges, where two shards do not fit | Finished at the full rate, with stores of at most 142 MiB and no reopening |

**Tests.** `MergeSpaceTest.reclaimsOverwrittenValuesWhileMergeStillFits` was the expected failure, and now also has flushes without a pause. `delaysQueuedFlushesOfSeveralShardsUntilMergesHaveFreedSpace` failed until tables were shortened.
The rules for the log and the scrub have no test of their own; only the runs above show them.

**Cost.** On such a disk, a shard is rewritten up to 16 times as often, each replica merges by itself, flushes wait for merges, and the scrub makes no progress while the overwrites last. A disk with twice the store's size free is not affected.

**Open.** A merge still needs a second copy of its shard (`failsToReclaimOverwrittenValuesOfShardThatTakesOverHalfOfDisk`), and a disk that is full of overwritten values already needs space from the operator.
A log that cannot hold two checkpoints still stalls the job. The last two stalls had log files of 15 to 23 MB, which suggests checkpoints of that size; the final code was not run under that load.

## A repair that does not fit

**Symptom.** On disks of 200 MiB, a node of the same job returned after all state had been overwritten. It reopened its store 40 times in 60 s and did not recover.

**Cause.** A shard keeps its outdated runs until their replacement is complete, and one copy took up to 256 MiB of shards together.

**Fix.** The copies of a job take at most half of the available space, or one shard. If that one does not fit, its outdated runs are deleted first, but only while two other replicas
report that they serve the shard and have flushed beyond it. The outdated replica then has no checkpoint that a recovery could use. Free extents below 512 KiB do not count as available, because a copy cannot shorten its tables.

**Tests.** `RepairSpaceTest` replaces the store's expected failure, because only the node knows its peers. It also checks that the runs stay while one peer is absent. On disks of 175 MiB, the real node was current about 10 s after its start, in one run.

**A second stall.** With 4 of 30 seeds, that test's last shard was never replaced, and the node reopened its store each second for good. The outdated runs were deleted only if the copy then fitted the available space,
which omits small free extents. Otherwise the node tried the copy beside them, which could never fit. It now deletes them whenever that lowers the space that the copy needs, and 60 of 60 seeds pass.

**Limit.** The copies of several jobs do not reserve space against each other.

## The second copy

A step of a purge was considered for a shard whose merge does not fit: it rewrites only the oldest run, without the keys of the newer ones. If those have overwritten a share `o` of it,
the disk holds `1 + o` and the output takes `1 - o`. So it needs twice the live bytes for any `o`, and the test has 1.75 times.
Less needs a merge that frees its inputs by key range, and so runs that cover part of a shard. Boundaries, copies and savepoints all assume whole runs.

**Failed attempt.** Where the full merge did not fit, a prototype rewrote the shard in such steps, oldest first. Each took the runs that fit in half of the free space, and waited for the commit that freed the previous ones.
The expected failure passed, and so did the 16 other cases of `MergeSpaceTest`. But that test loads its shard in five equal runs. With 10 MB in one shard and 40 flushes of overwrites, in one run each:

| The shard was loaded | Disk, in live bytes | Result |
|---|---|---|
| In 5 flushes | 1.75 and 1.5 | Finished with the right values |
| In 20 flushes | 1.5 | Finished |
| In 20 flushes | 1.75 | Full after 7 flushes |
| In 20 flushes, before the disk was limited | 1.75 | Full after 7 flushes |
| In 1 flush | 1.75 | Full after 3 or 7 flushes |

A step still needs a copy of the largest run, and a shard's oldest run usually has most of it. The steps also remove the boundaries that let a repair copy only new runs.
The prototype would have hidden the expected failure and left the bug, so it was undone.

**Not tried:** one replica at a time could drop the shard from its manifest, and then free each input table as the merge passes it. After a crash it would repair the shard from its peers, as a repair that does not fit already does.

[history2-1](history2-1-full-disk-keeps-free-extents.md) was a separate stall on disks that do have this space.
