# Retention during the scan of a backlog stopped a new job

**Found by** a model's independent test of the Kafka fixes, before the release. The [index of the backlog](eventtime-1-moved-keys.md#the-index-of-the-backlog) caused it.

**Symptom.** On a topic at its retention limit, a new job failed before its first record, although it reads far faster than records expire.

**Cause.** The merge stayed at the oldest offsets until it had scanned the whole backlog.

**First fix.** While a scan runs, `RetentionMonitor` reads the topic's retention. The earliest record needs no scan if it is in the last quarter of it, unless another window begins over 1 s ahead of its own end. With correct clocks, the earliest record has no predecessor.

**Rejected.** A limit on the look-ahead for all topics would give up the exact order where nothing expires. A log start offset that moves comes too late. Keeping the scanned records needs as much disk as the topic.

**Fix.** That skip [lost the order of keys](topics-1-expiring-backlog-loses-order.md), and [missed a case](topics-2-size-retention-during-scan.md). A spool of only the expiring records has replaced it.

**Tests.** In `AddedPartitionTest`, `keepsOrderOfRecordsThatExpireDuringScan` and `findsRecordsInLastQuarterOfRetention`.

**Cost.** Up to three lookups every 0.5 s during a scan.
