# Moved keys overtook records behind a future timestamp

**Found by** a model's independent test of the Kafka connector.

**Symptom.** One unrelated record that was 30 s ahead reversed the keys behind it.

**Cause.** The timestamp of a partition's next record stood for all its unread records.

**Fix.** The merge of [the design](bug-eventtime-1-moved-keys.md) looks ahead, by key and by the median timestamp.

**Test.** `RecordMergerTest.readsPastFutureRecordToEarlierRecordOfKey`.

**Cost.** See [the design](bug-eventtime-1-moved-keys.md).
