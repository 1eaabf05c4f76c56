# `retention.bytes` still stopped a new job during the scan

**Found by** a model's independent test of the Kafka fixes. One busy partition was at its size limit, and three quiet ones had older records. The job failed with the expired offset, before its first result.

**Cause.** Only the earliest head was checked for expiry. It was in a quiet partition, and requested the scan.

**Fix.** The [spool](topics-1-expiring-backlog-loses-order.md) copies the expiring records of all partitions. Skipping the scan whenever any head is expiring would have let the quiet partitions lose their order too.

**Test.** `AddedPartitionTest.keepsOrderOfRecordsThatExpireDuringScan`, whose earliest record is in a quiet partition.
