# Moved keys lost their order in a backlog that was a day from expiry

**Found by** a model's independent test of the Kafka fixes, as a regression of [backlog-1](bug-backlog-1-retention-during-scan.md). One misdated record of another key, or equal timestamps, reversed keys in a backlog of 6 days with a retention of 7.

**Cause.** Records skipped the scan in the last quarter of their retention, 42 hours by default, though the scan took a second. Without DescribeConfigs, so did a quarter of each trimmed partition, even without any retention.

**Fix, in part.** The margin is at most an hour, and an unknown retention skips nothing.

**Remaining.** Within that hour, and in the oldest quarter under `retention.bytes`, the same inputs still lose their order. A fix is left to try: keep scanning in the background, and skip only while the log start is about to reach the record.
Undoing backlog-1's fix would give the exact order, but stop new jobs on any topic at its retention limit, also with correct timestamps.

**Tests.** `AddedPartitionTest.findsOnlyLastHourOfLongRetention`; the case without DescribeConfigs has only the tester's script. `RecordMergerTest.keepsOrderOfExpiringKeyBehindFutureRecordsThatFillWindow` is the expected failure.

**Cost.** A job stops if its scan takes over an hour at the retention limit, or if it lacks DescribeConfigs and a record expires during the scan.
