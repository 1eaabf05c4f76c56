# Records that began to expire after the scan were not spooled

**Found by** a model's independent test of the [spool](topics-1-expiring-backlog-loses-order.md).

**Symptom.** A slow job merged 200,000 records with a retention of 60 s, and stopped at an expired offset.

**Cause.** After a scan without expiring records, `BacklogSpooler` did not check the retention until another scan.

**Fix.** It checks until the merge has passed all scanned records, and follows the timestamps of the merge.

**Test.** `AddedPartitionTest.readsRecordsThatBeginToExpireAfterScan`. The expected failure `failsToReadSpooledRecordsInNextAttempt` shows that the spool still ends with its attempt.

**Cost.** The lookups, up to three every 0.5 s, last as long as the backlog, and copies are kept that long. Not measured.
