# A future timestamp stalled an added partition

**Found by** a model's review of the code; a model's independent test of input order and event time reproduced it.

**Symptom.** An added partition whose first record was 30 minutes ahead was not read while the others had a backlog.

**Cause.** The record waited until all partitions had reached its timestamp.

**Fix.** A record precedes all that the second sample after it does not cover; see [the design](eventtime-1-moved-keys.md).

**Test.** `RecordMergerTest.pollsFutureRecordBeforeRecordsOfLaterSamples`.

**Cost.** See [the design](eventtime-1-moved-keys.md).
