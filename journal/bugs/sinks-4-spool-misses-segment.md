# The spool can miss part of the oldest segment (open)

**Found by** a model's independent test of the connectors.

**Symptom.** `retention.bytes` was three segments. The oldest had records of 1 kB, the others of 10 kB. Kafka removed it during a merge, and the job stopped at an offset that the [spool](topics-1-expiring-backlog-loses-order.md) lacked. No result was wrong.

**Cause.** `RetentionMonitor` applies a fraction of bytes to the range of offsets. Kafka's requests report no segment boundaries.

**Not fixed.** No fix was tried. `BacklogSpooler` could count bytes, but it does not know how many lie before the merge's position. Copying `segment.bytes` from that position would take 1 GiB per partition by default, also far from the limit.

**Expected failure.** `RetentionMonitorTest.failsToFindWholeOldestSegmentIfLaterRecordsAreLarger`.
