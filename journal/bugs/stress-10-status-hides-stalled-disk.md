# `status` was healthy while a storage node's fsync was stalled

Found by a model's independent test under stress.

**Symptom.** No shard counted as under-replicated, which the runbook takes as permission to wipe another node.

**Cause.** A shard's lag was judged by what was appended in memory.

**Fix.** A job's shards are lagging while a log write has taken over 2 s. Meanwhile the node also ignores repeated queries for acknowledgments, each of which used to wait in memory.

**Test.** `StagingTest.reportsShardsAsLaggingWhileLogWriteIsStalled`. **Cost.** None known.
