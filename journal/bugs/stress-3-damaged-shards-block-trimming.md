# Damaged shards blocked all trimming of the log

Found by a model's independent test under stress.

**Symptom.** A node's log grew with all writes until its last damaged shard was copied, and could fill the disk.

**Cause.** A damaged shard is never flushed, so its last segments held their file, and with it all later ones. The report had guessed that the shard keeps logging; it does not.

**Fix.** A damaged shard holds no file once a checkpoint after its last segment has completed. This node has not acknowledged that checkpoint for the shard, so both other replicas have all its segments.
Until then the log may be a needed copy and stays, but then no commit makes it grow.

**Test.** `LogSpaceTest.trimsLogWhileShardIsDamaged`. In the original case the log reached 21 MiB instead of 238 MiB. **Cost.** None known.
