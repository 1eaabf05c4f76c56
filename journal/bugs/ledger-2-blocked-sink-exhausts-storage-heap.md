# ledger-2: a sink that blocks ends all storage nodes

**Found by** a model's independent test of the core.

**Symptom.** With a blocked file sink, storage nodes with 384 MiB of heap ran out of memory after 85,000 checkpoints, and again at their next start.

**Cause.** The sources pause, but empty checkpoints keep completing. A storage node keeps about 4 KB of index for each unpublished epoch.

**Fix.** Beyond 4,096 unpublished epochs, each further one lengthens the interval by a second. Their number then grows with the square root of the time: about 12,000 in all after a year. A stop or a pin still gets its checkpoint at once.

**Rejected.** No checkpoint at all: a shard could then never finish a move off a lost node.

**Test.** `CheckpointTest.slowsCheckpointsWhileOutputStaysUnpublished`.

**Cost.** During such a fault, state changes without output are committed later.
