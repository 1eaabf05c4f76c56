# Moved keys lost their order before an added partition had a record

**Found by** a model's independent test of input order and event time.

**Symptom.** A lagging job reversed keys that had moved between two old partitions.

**Cause.** The alignment began only with the first record of an added partition.

**Fix.** It begins with the existence of the partition. Until the merging attempt of [the design](eventtime-1-moved-keys.md) starts, no newer record is emitted.

**Test.** `AddedPartitionTest.emitsNoRecordThatIsNewerThanUnreadPartition`.

**Cost.** The source pauses until that attempt starts.
