# sinks-4: the spool missed part of the oldest segment

**Found by** a model's independent test of the connectors.

**Symptom.** `retention.bytes` was three segments. The oldest had records of 1 kB, the others of 10 kB. Kafka removed it during a merge, and the job stopped at an offset that the [spool](topics-1-expiring-backlog-loses-order.md) lacked. No result was wrong.

**Cause.** `RetentionMonitor` applied a fraction of bytes to the range of offsets. Kafka's requests report no segment boundaries.

**Fix.** Under `retention.bytes`, `OldestSegments` counts the bytes of the batches from the log start up to `segment.bytes`, and those offsets are copied too. A partition that ends earlier, below three quarters of its limit, adds nothing.
Without DescribeConfigs, the segment size is unknown, and only the oldest quarter of the offsets is copied.

**Rejected.** Counting in `BacklogSpooler`, which does not know how many bytes lie before the merge's position.

**Test.** `RetentionMonitorTest.findsWholeOldestSegmentIfLaterRecordsAreLarger`, the former expected failure. It was not repeated on real processes.

**Cost.** A merge with a backlog reads up to `segment.bytes` of each such partition once more, again after each removal, and copies what it has not yet emitted of them.
