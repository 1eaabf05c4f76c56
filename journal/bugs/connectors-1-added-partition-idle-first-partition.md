# A timer overtook an added partition while partition 0 was idle

**Found by** a model's independent test of the connectors.

**Symptom.** The watermark passed a record in a partition that the job did not read yet.

**Cause.** Only the reader of partition 0 checked the partition count, and an idle one holds nothing back.

**Fix.** Each fetch is checked, and newer records wait for the next attempt; see [the design](eventtime-1-moved-keys.md). No partition is idle meanwhile. Since the emitted records are older than the addition, their event times are no longer discarded. If all partitions of a source are idle, another source moves the watermark only after the check of [core-1](core-1-idle-partition-outage.md), which includes the partition count.

**Test.** `AddedPartitionTest.emitsNoRecordThatIsNewerThanUnreadPartition` and `answersRequestWithAcknowledgedRecordsUnlessPartitionWasAdded`; `IdleSourceTest.holdsWatermarkForRecordAfterLastResponseOfIdleSource`.

**Cost.** See the design.
