# Moved keys lost their order with another partitioner

**Found by** a model's independent test of input order and event time.

**Symptom.** With librdkafka's CRC-32, refunds ran before purchases that were 1.5 s older.

**Cause.** The reader guessed with murmur2 that a record had already moved, and reported that later time for its whole partition.

**Fix.** The merge of [the design](eventtime-1-moved-keys.md) uses a hash only to order two records of one key that have equal timestamps.

**Test.** `RecordMergerTest.restoresOrderOfWritingUnderRandomFetchesAndSamples`, whose records go to random partitions.

**Cost.** See [the design](eventtime-1-moved-keys.md).
