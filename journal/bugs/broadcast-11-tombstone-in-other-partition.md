# broadcast-11 (review-2): the cleaner revived deleted rules after an addition of partitions

**Found by** a model's review; a tester confirmed it (`deleted_rule_returns_after_addition.py`). Workers that started after the tombstones had expired applied four of ten deleted rules.

**Cause.** Kafka compacts each partition alone, so the value outlived a tombstone in another partition.

**Fix.** The tombstone is gone, so the read is refused. That needs two facts: another partition has removed records since the value, and the key may have moved. `KeyPlacementCheck` derives the second from the partitions of all records.

Rejected: the first fact alone is sound, but refuses the old keys of every compacted topic with several partitions.

What remains: a topic whose surviving records all match a default partitioner has no trace of a move. That happens by chance with very few keys, or if someone deletes a moved key's old copy with a tombstone to its old partition; that tombstone deletes the key only until it expires. `guarantees.md` has the assumption, and `findsKeyThatHasMovedAndReturned` is its expected failure.

**Tests.** `BroadcastScenarioTest.refusesValueWhoseTombstoneAnotherPartitionMayHaveRemoved`, `KeyPlacementCheckTest`.

**Cost.** A worker that loads a grown, compacted topic refuses all keys from before the addition that precede a removal in another partition, also those that did not move. With a custom partitioner, that applies to all keys.
