# Retention during the scan of a backlog stopped a new job

**Found by** a model's independent test of the Kafka fixes, before the release. The [index of the backlog](bug-eventtime-1-moved-keys.md#the-index-of-the-backlog) caused it.

**Symptom.** On a topic at its retention limit, a new job failed before its first record, although it reads far faster than records expire.

**Cause.** The merge stayed at the oldest offsets until it had scanned the whole backlog.

**Fix.** While a scan runs, `RetentionMonitor` reads the topic's retention. The earliest record needs no scan if it is in the last quarter of it, unless another window begins over 1 s ahead of its own end. With correct clocks, the earliest record has no predecessor.

**Rejected.** A limit on the look-ahead for all topics would give up the exact order where nothing expires. A log start offset that moves comes too late. Keeping the scanned records needs as much disk as the topic.

**Remaining.** Among expiring records, a misdated run that fills a window can still hide a key's earlier record. And a scan that visible disorder or a moved key requires there can still lose the race, which stops the job.

**Tests.** In `RecordMergerTest`, `pollsExpiringRecordsWithoutScan`, `scansForExpiringKeyBehindShortRunOfFutureRecords` and the expected failure `keepsOrderOfExpiringKeyBehindFutureRecordsThatFillWindow`. `AddedPartitionTest.findsRecordsInLastQuarterOfRetention`.

**Cost.** Up to three lookups every 0.5 s during a scan.
