# inputs-4: a deleted rule returned if its tombstone had other key bytes

**Found by** a model that tested clients and connectors (`deleted_rule_with_other_key_bytes.py`). A tombstone with JSON fields in another order deleted a rule, until the cleaner had removed the tombstone and kept the rule.

**Cause.** The table identified keys by their decoded value, and Kafka by their bytes.

**Fix.** After the cleaner, nothing shows that the tombstone existed, so the only answer that all workers can give is the value. In a compacted topic, a tombstone therefore removes only the value with its bytes, and a key has the newest remaining value. A tombstone that leaves one is logged and counted as invalid. Topics without compaction keep the former rule, so switching the policy changes such a key.

Rejected: refusing bytes that differ from the format's own would refuse each Python producer.

**Tests.** `BroadcastScenarioTest.removesOnlyValueWithKeyBytesOfTombstone`.

**Cost.** 8 bytes per key, by the object's layout. Such a tombstone no longer deletes its key for the first days.
