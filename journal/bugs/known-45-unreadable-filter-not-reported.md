# An unreadable filter or index was only logged

Found by a model's review of the journal.

**Symptom.** The shard stayed in service with slower lookups and no counted corruption, until the scrub happened to reach it.

**Cause.** `MetadataLoader` only marked the section.

**Fix.** The store queues the shard. The node counts a corruption and has the scrub compare that shard next, which verifies all checksums from the device and replaces the replica if the damage is real.

**Test.** `LsmCorruptionTest.suspectsShardWhoseFilterIsDamaged` covers the store's part. **Cost.** None known.
