# A restore hung while one of three storage nodes had a stalled disk

Found by a model's independent test of the operator's tools.

**Symptom.** With blocked fsync on one node, a restore of 5 KB stayed at 45% until the stall ended.

**Cause.** The node still answered, so it counted as reachable. It alone got the offers of its shards, and the command waited for each reachable replica.

**Fix.** After 20 s without a byte or a restored shard, each replica that lacks a shard gets the offer. After such a time, a quorum of each shard also ends the restore.
The node's own report of a stalled log was not used, since it misses a stall of the store's files alone.

**Test.** `RestoreSchedulerTest`. **Cost.** A restore that makes no visible progress for 20 s, as during the merge of very large shards, may send shards three times, or end while third replicas still copy; not measured.
