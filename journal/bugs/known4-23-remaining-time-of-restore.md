# known4-23: a restore's remaining time was wrong

**Found by** the measurements for release 0.4.0, which listed it as a known issue.

**Cause.** The progress counted only complete shards, so it stood still while a large one was copied, and then jumped.
A repeated restore also took 0% as its start, before any node had answered, so the earlier command's shards counted for its rate.

**Fix.** Each node reports the stored fraction of the shards that it is copying, by the runs' sizes and the parts of the current one. The command counts only nodes that have answered.

The estimate assumes a constant rate. It does not include the rewrite that follows the last copy of a shard.

**Test.** `RestoreSchedulerTest.measuresProgressWithinShardFromFirstStatus`, `ShardImportTest.reportsCopiedFractionWithinRun`.

**Cost.** One more field in protocol 5.
