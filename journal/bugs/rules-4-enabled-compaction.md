# rules-4: workers disagreed after compaction was enabled

**Found by** a model that tested connectors after 0.4.0 (`policy_change_splits_workers.py`). In a topic with `retention.ms=-1`, a tombstone with other key bytes had deleted a rule. After a change to compaction, a restarted worker applied the rule, and logged the tombstone as invalid.

**Cause.** Only in a compacted topic does a tombstone need the bytes of its value (inputs-4).

**No fix exists,** so `guarantees.md` has it as an assumption. Before the change, the rule must be absent: the tombstone has its key, the topic is valid, and 0.4.0 answers so. Once the cleaner has removed the tombstone,
the log equals one in which the rule was never deleted, so a starting worker must apply it. Keeping the rule deleted while the tombstone lasts would only delay the second answer, to a time when nothing can be logged.

**Test.** `BroadcastScenarioTest.removesOnlyValueWithKeyBytesOfTombstone` shows the result with compaction.

A second model checked the argument, and found no gap.
