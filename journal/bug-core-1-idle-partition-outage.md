# An idle partition stayed idle while its broker hung

**Found by** a model's independent test of the engine's core.

**Symptom.** A timer overtook a record that was sent to an idle partition during its broker's pause.

**Cause.** The source's answers were needed only to become idle. Nothing limited how long that held.

**Fix.** An idle partition releases the watermark only while `SourceReader.isEndOffsetCurrent` holds. For Kafka that is 300 ms and two round trips from the *request* of the last leader confirmation, so a pause of the worker expires it too. After 2 s without one, the idle timeout starts again, which gives producers time to retry.

What remains: the watermark can pass an idle partition for that time, and for the rest of the open epoch if its worker is paused. A record is then overtaken only if `maxOutOfOrderness` is shorter. Closing this needs a round trip between all workers for each watermark, because one number per sender cannot say since when a partition is idle. A bound by the wall clock was rejected: it is wrong for replayed input, and would move the watermark when all partitions are idle.

**Test.** `IdleSourceTest.holdsWatermarkWhileEndOffsetOfIdlePartitionIsOutdated`, `KafkaSourceTest.continuesAfterBrokerRestart`.

**Cost.** Leaders of busy partitions are confirmed too: up to 5 more requests per second, worker and broker. Idleness is checked every 100 ms.

**Expected failure.** `IdleSourceTest.holdsWatermarkForRecordAfterLastResponseOfIdleSource`. Any confirmation is older than its use, and a record can be acknowledged in between. A shorter validity narrows that interval, and only a confirmation that is requested after each watermark removes it. That protocol was not built.
