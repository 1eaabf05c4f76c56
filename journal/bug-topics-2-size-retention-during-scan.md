# `retention.bytes` still stops a new job during the scan (open)

**Found by** a model's independent test of the Kafka fixes. One busy partition was at its size limit, and three quiet ones had older records. The job failed with the expired offset, before its first result.

**Cause.** Only the earliest head is checked for expiry. It was in a quiet partition, and requested the scan.

**Not fixed.** Skipping the scan whenever any head is expiring would let the quiet partitions' records [lose their order silently](bug-topics-1-expiring-backlog-loses-order.md) too, whereas this stop names its cause. No fix was built.

**Test.** `RecordMergerTest.pollsWithoutScanIfOnlyPartitionWithLaterRecordsIsExpiring` is the expected failure.
