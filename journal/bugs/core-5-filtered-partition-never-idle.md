# Filtered records kept a partition from becoming idle

**Found by** a model's independent test of the engine's core.

**Symptom.** No timer fired while one partition had only records that a filter removed.

**Cause.** Any change of the offset restarted the idle timeout, but only event times move the watermark.

**Fix.** Only a record whose event time can move the watermark restarts it. Unread offsets delay the watermark without restarting the timeout.

**Test.** `IdleSourceTest.ignoresPartitionWhoseRecordsHaveNoEventTime`.

**Cost.** None.
