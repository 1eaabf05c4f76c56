# broadcast-11 (review-2): the cleaner revived deleted rules after an addition of partitions

**Found by** a model's review; a tester confirmed it (`deleted_rule_returns_after_addition.py`). Workers that started after the tombstones had expired applied four of ten deleted rules.

**Cause.** Kafka compacts each partition alone, so the value outlived a tombstone in another partition.

**Fix.** The tombstone is gone, so the read is refused. That needs two facts: another partition has removed records since the value, and the key may have moved. `KeyPlacementCheck` derives the second from the partitions of all records.

Rejected: the first fact alone is sound, but refuses the old keys of every compacted topic with several partitions.

**No fix exists for the rest,** so `guarantees.md` has it as an assumption. Take a topic with two partitions, and a key `a` whose default partition is 0.

1. `a` is written to partition 0. Partition 1 gets two values of `b`, and its tombstone.
2. `a` is written to partition 0. Partition 1 gets a value of `b`, a tombstone for `a` from another partitioner, and the tombstone of `b`.

In both, the cleaner leaves equal offsets, times, bytes and settings: `a` in partition 0, and a gap in partition 1. A worker that starts then, perhaps as the job's first, has no other input.
It must apply `a` in the first history, which is any ordinary compacted topic, so it applies it in the second too. A key that two additions have moved and returned gives the same pair.

Considered, and not built:

- A tombstone removes only the value of its own partition, as with key bytes (inputs-4). All workers then agree, but after each addition, deletions fail at once.
- Workers write the missing tombstone, or checkpoints store the deletions. Both need a job that runs while the tombstone exists, which a new or restored one has not.

The expected failure `findsKeyThatHasMovedAndReturned` is deleted, because it demanded another result for the input of `findsNoMoveWithoutAddition`.

**Tests.** `BroadcastScenarioTest.refusesValueWhoseTombstoneAnotherPartitionMayHaveRemoved`, `KeyPlacementCheckTest`.

**Cost.** A worker that loads a grown, compacted topic refuses all keys from before the addition that precede a removal in another partition, also those that did not move. With a custom partitioner, that applies to all keys.

A second model checked the argument, and it holds for a job that did not run while the tombstone existed. Stored deletions would protect only other jobs, so the assumption would stay.
