# known4-20: many shards exhaust a small heap (partly open)

**Found by** a [benchmark of large state](../large-state.md#what-remains), with 1,026 shards in 845 MB at 170,000 events/s.

**Causes.** The pages of a log repair, which [have a budget now](known-4-log-pages-without-budget.md), and the runs' directories. Those stay on the heap, and a rarely read shard
had up to 20 runs whatever the memory. With 1,024 shards and a `storage.cache` of 16 MiB, a store had 25 MB of metadata after 19 flushes.

**Fix.** A shard whose runs exceed its share of `storage.cache` merges the newer half of them, locally and without a delay. Automatic caches of 128 KiB per shard are not affected.

**Test.** `ManyShardsTest.keepsRunDirectoriesWithinCache`, which failed without the fix with 1,024 shards.

**Not reproduced on real processes.** Without the fix, nodes with 4,096 shards, a heap of 256 MiB and that cache took 12 MB/s for 140 s. They then had 24,000 runs and 106 MB of live objects.
The benchmark's rate was out of reach on three cores.

**Cost.** Such a node rewrites its newest runs more often. Not measured.

**Open.** A shard may still have 6 runs, and flushes do not wait for these merges. A node can still get more shards than its memory holds: `failsToKeepRunDirectoriesOfAnyShardCountWithinCache`.
A refusal at the node's start was rejected, because it would keep an existing node from its data, and its replacement from the cluster. The coordinator now [refuses such a job](../shard-capacity.md) at its creation, but not an import, a restore or a move.

**Failed attempt.** With a lowest share of 2 runs instead of 6, the 3,000 shards of that test had 4.0 MB of metadata after each round instead of 19.7 MB. But each flush then rewrote its whole shard,
which would stall a node with much state, and about four times the shards would still exceed the cache. The change was undone.
