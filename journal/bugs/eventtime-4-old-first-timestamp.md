# One old timestamp ended the alignment

**Found by** a model's independent test of input order and event time.

**Symptom.** If an added partition began with a record of 10 minutes ago, all moved keys were reversed.

**Cause.** The range of the alignment was derived from the lowest first timestamp.

**Fix.** The range ends at offsets that are sampled by the worker's monotonic clock; see [the design](eventtime-1-moved-keys.md).

**Test.** `RecordMergerTest.keepsOrderOfKeysAmongMisdatedRecordsOfOtherKeys`, and `AddedPartitionTest.keepsOrderOfKeysThatMoveBetweenPartitions`, whose old timestamps do not finish the alignment.

**Cost.** See [the design](eventtime-1-moved-keys.md).
