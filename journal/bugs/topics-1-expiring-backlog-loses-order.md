# Moved keys lost their order in a backlog that was a day from expiry

**Found by** a model's independent test of the Kafka fixes, as a regression of [backlog-1](backlog-1-retention-during-scan.md). One misdated record of another key, or equal timestamps, reversed keys in a backlog of 6 days with a retention of 7.

**Cause.** Records skipped the scan in the last quarter of their retention, 42 hours by default, though the scan took a second. Without DescribeConfigs, so did a quarter of each trimmed partition, even without any retention.

**First attempt.** The margin became at most an hour, and an unknown retention skipped nothing. Within that hour, and in the oldest quarter under `retention.bytes`, the same inputs still lost their order.

**Fix.** No record skips the scan. `BacklogSpooler` copies the expiring responses into a `RecordSpool` until the merge has passed them. A fetch reads the spool only where Kafka reports
its offset as out of range, so the windows, the second scan and large records all use it, and nothing changes while nothing expires. A wrong estimate of expiry now costs disk space
or stops the job, but cannot change the order. So an unknown retention counts as a limit of size.

**Rejected.** Skipping the scan only once the log start approaches still loses the order silently, and Kafka removes a whole segment at once. Keeping all that the scan reads needs as much disk as the topic.

**Second fix.** The spool ended with its reader, so each new attempt stopped. `RetainedSpools` now keeps it for the process's next merge of the topic, for up to 10 minutes (`AddedPartitionTest.readsSpooledRecordsInNextAttempt`).

**Remaining.** The job stops with the expired offset if the spool is full, or if another process continues below the log start. So it does if an attempt ends after the merge has passed all copies and before the next checkpoint.
Timestamps may be wrong, so no record can be emitted before the scan, and those that Kafka removes meanwhile must be stored somewhere. Only a spool in replicated storage would outlast the worker, and a source has no access to that.
For a full spool no fix exists: the unscanned input may hold an earlier record of any key, so a removed record can be neither emitted nor kept, and any storage is finite.

**Failed attempt for another worker.** A prototype also wrote each spooled response to a topic in the input's cluster, and a merge without a retained spool loaded that topic at its start.
A second reader with another directory then read all 991 expired records in order. A write of 1 MB took 7 to 76 ms on one broker. It was not kept:

- With the documented permissions, Kafka refused both the topic's creation and its reading, so those jobs would still stop.
- The copies were still in the topic after the merge, because a reader does not learn when a checkpoint has passed them. Records would outlive their retention and the input's ACLs, out of the reach of an erasure.
- Nothing bounds the topic, and it takes space on the brokers exactly when their retention frees some.

**Tests.** `AddedPartitionTest.keepsOrderOfRecordsThatExpireDuringScan` reverses keys if old records skip the scan, and fails if the spool is not read. It replaces the four tests of the skip in `RecordMergerTest`.
Also `RecordSpoolTest`, and `PermissionsTest.ignoresUnusedBrokerThatRefusesAuthentication` for the case without DescribeConfigs.

**Cost.** Expiring records are fetched once more, and take up to a quarter of the free space in `java.io.tmpdir`. The first result waits for the scan: about 15 s for 2.4 GB on three shared cores.
