# An idle partition stayed idle while its broker hung

**Found by** a model's independent test of the engine's core.

**Symptom.** A timer overtook a record that was sent to an idle partition during its broker's pause.

**Cause.** The source's answers were needed only to become idle. Nothing limited how long that held.

**Rule.** The watermark passes an idle partition only on evidence that was requested after the records that advance the watermark were read, by whichever task. So a record is overtaken
only if a record that makes it late was read before it was acknowledged. No rule can cover that case: when the timer is due, the record does not exist.

**Fix.** Each task sends a second number with its watermark, the lowest `IdleLimit` of its partitions, and the job's watermark stays at or below all of them. The exchange proposes the watermark that ignores idle partitions.
A task that receives a proposal calls `SourceReader.requestEndOffset` for each idle partition, and raises the limit once it has read up to the answer. Kafka's answer is the confirmed log end, which includes open transactions and
records with `acks=1`, followed by a check for a further partition. After 2 s without any confirmation, the idle timeout also starts again, which gives producers time to retry.

**Failed attempt.** The first fix let a confirmation hold for 300 ms from its request. Any such confirmation is older than its use, so the watermark could pass a new record for that time and the rest of the open epoch.
A bound by the wall clock was rejected: it is wrong for replayed input, and would move the watermark when all partitions are idle.

**Tests.** `IdleSourceTest.holdsWatermarkForRecordAfterLastResponseOfIdleSource`, `holdsWatermarkWhileEndOffsetOfIdlePartitionIsOutdated` and `holdsWatermarkForUnreadRecordOfPartitionThatIsAlreadyIdle`;
`ExchangeTest.proposesWatermarkUntilIdleLimitOfOtherWorkerPermitsIt`; `AddedPartitionTest.answersRequestWithAcknowledgedRecordsUnlessPartitionWasAdded`; `KafkaSourceTest.continuesAfterBrokerRestart`.

**Cost.** Exchange frames have one more field. While a partition is idle and the watermark moves, each advance needs a second pass through the exchange, and a worker sends up to 20 rounds of small requests per second and topic.
The delay is not measured. Leaders of busy partitions are confirmed too: up to 5 requests per second, worker and broker.
