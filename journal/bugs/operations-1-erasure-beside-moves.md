# An erasure beside shard moves exited with 0 and left entries on the added node

Found by a model's independent test of the operator's tools.

**Cause.** A node's first answer to the rewrite counted as final. Between two batches of moves the new node had nothing to rewrite, and it then copied shards from nodes that had not finished.

**Fix.** The rewrite runs in rounds. A node rewrites only the shards that it has gained, copied or lost since its previous round, and says whether there was one. After a round without any,
every node had held only purged shards at the end of the previous round, so no old run is left to copy.

**Tests.** `DiskPurgeTest`, `PurgeTest.rewritesShardAgainThatItHasCopiedSinceThePreviousRound`.

**Cost.** One more round, and an erasure can wait until running moves have ended. Not measured.
