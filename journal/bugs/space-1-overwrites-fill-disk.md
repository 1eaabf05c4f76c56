# space-1: overwritten values fill a small disk (open)

**Found by** a model's independent test of the fix of [disputes-2](disputes-2-compaction-fails-on-full-disk.md).

**Symptom.** A job overwrote 92 MiB of state in 4 shards, on three disks of 175 MiB. The stores reached 163 to 171 MiB and the job stalled, in 2 of 2 runs. With 32 shards it finished. No result was wrong.

**Cause.** Where space is scarce, a shard is merged once a third of it is overwritten. If the shard is a large share of the disk, that merge no longer fits, and flushes take the rest.

**Failed attempt.** A shard was merged from a tenth on, if its merge would soon no longer fit. That passed the test below, but the real job still stalled in 2 of 2 runs, with stores of 133 to 160 MiB and logs in the remaining space.
A smaller variant of the test, whose second flush followed the first at once, also still filled its disk. The change was undone. Flushes, merges and the log reserve no space against each other, which a fix probably needs.

`MergeSpaceTest.failsToReclaimOverwrittenValuesWhileMergeStillFits` is the expected failure.

## A repair that does not fit (open)

On disks of 200 MiB, a node of the same job returned after all state had been overwritten. It reopened its store 40 times in 60 s and did not recover, with or without the attempt above.
A shard keeps its outdated runs until their replacement is complete, and a copy that fills the disk stops the store. Deleting those runs first was not tried: it gives up a replica before its successor exists.

`MergeSpaceTest.failsToReplaceShardWhoseCopyFitsOnlyWithoutIt` is the expected failure.
