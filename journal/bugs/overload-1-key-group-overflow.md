# overload-1: more than 32,768 key groups lose state

**Found by** an independent test of 0.4.0 by a model (`key_group_count_overflows_cache_entry.py`).

**Symptom.** A job with 33,000 input files finished without an error, but after a restart of its worker some cards had the count 1 instead of 123.

**Cause.** `job.key-groups=auto` was at least the first source's partition count, and each file is a partition. Only the explicit
setting was compared with the limit. A cache entry packs its shard into 15 bits, so writes of key group g went to the shard g - 32,768.

**Fix.**

- Above 4,096 partitions, the automatic count is 1,024. The coordinators cannot tell files from Kafka partitions in an import, so the rule is by count.
- The cache refuses a shard or an epoch that its entry cannot hold.
- The leader fails each job that has too many key groups, whatever its state, and again for each new worker. The message says
  that state is lost and results may be wrong. A restore of such a job's savepoint is refused with the same message.

The state cannot be repaired: a key whose read found nothing has continued from nothing, and its results are published.
A gateway still answers lookups of such a failed job.

**Other packed fields and automatic values,** read against their limits:

| Field | Bound |
|---|---|
| Cache entry: shard, epoch (36 bits) | Checked now. Its length saturates, and is then parsed. |
| Cache address: page id, offset | `PageStore` throws at the last id; pages with several entries have at most 256 KiB. |
| List position: epoch (36 bits), append count (27 bits) | The count throws. The epoch has the bound of the cache entry. |
| Read id: position in its batch | `RemoteStateClient` splits larger batches. |
| Store shard: job id, key group | 32 bits each |
| Job revision: job id, 40 bits of commands | 300 years at 100 commands per second |
| Memtable address | `applySegment` refuses larger segments. |
| Key group count of an import without one | The same function as a new job's |

**Tests.** `PlanningTest.choosesMultipleOfPartitionCount`, `StateCacheTest.refusesShardOrEpochThatItsEntryCannotHold` and `KeyGroupLimitTest`.

**Cost.** A new job on a topic with over 4,096 partitions needs `job.key-groups` to keep records on the task that reads them, or to have over 1,024 tasks.
