# The timers of several records exceeded a segment, or the heap

**Found by** a model's review, as a lead, and reproduced on a local cluster. Eight records that each set 64 MB of timers ended a worker with the default heap. In a test with a large heap, staging failed and named no record.

**Cause.** Timer changes counted toward one record's write limit, but not toward its segment or in flow control. The segment was also checked only after a record of 256 KiB or more, so a small record could exceed it unnoticed.

**Fix.** A record's effects include its timer changes. Each epoch keeps an upper bound of its largest segment, and counts exactly when that passes the limit. The record is named, and the next attempt separates the records.

**Test.** `TaskMemoryTest.namesRecordThatExceedsWriteLimitTogetherWithTimers`. The case on the cluster finishes with one restart.

**Cost.** An addition and two comparisons per record. A record that sets 4 KiB of timers now waits for the storage nodes' disks like any large write. Not measured.
