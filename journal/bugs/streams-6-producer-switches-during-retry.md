# A producer that switches during a retry reverses its keys

**Found by** a model's independent test of the Kafka connector, before the release.

**Symptom.** A broker was killed 8 s after an addition. About 20 records of an idempotent producer that does not wait for acknowledgments ran after a later record of their key. 0.2.0 does that too.

**Cause (inferred).** The failure makes the producer refresh its metadata. It writes a key's next record to the new partition while the earlier one awaits a retry in its own memory.

**Not fixed.** When the later record is read, Kafka has no trace of the earlier one. Only a delay of all records by the producers' `delivery.timeout.ms`, 2 minutes by default, would cover it. Timestamps would then have to override the samples, which gives up the order under wrong clocks. The guide names the case and its remedy.

**Test.** The expected failure `RecordMergerTest.failsToKeepOrderOfSendingWhenRetryReachesFormerPartitionLate`.
