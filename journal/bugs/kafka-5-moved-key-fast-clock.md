# Moved keys overtook records behind a future timestamp

**Found by** a model's independent test of the Kafka connector.

**Symptom.** One unrelated record that was 30 s ahead reversed the keys behind it.

**Cause.** The timestamp of a partition's next record stood for all its unread records.

**Fix.** The merge of [the design](eventtime-1-moved-keys.md) lets a record wait for the earlier ones of its key. A median timestamp stood for those beyond its look-ahead, until the [index of the backlog](eventtime-1-moved-keys.md#the-index-of-the-backlog) replaced it.

**Test.** `RecordMergerTest.readsPastFutureRecordToEarlierRecordOfKey`.

**Cost.** See [the design](eventtime-1-moved-keys.md).
