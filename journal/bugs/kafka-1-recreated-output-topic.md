# Results vanished after an output topic was recreated

**Found by** a model's independent test of the Kafka connector. After the topic of an idle job was deleted and created again, the next 40 results
were missing in each of six rounds, and the job stayed `RUNNING`.

**Cause.** The transaction's progress record was written, its batch failed on the old topic id, and the takeover aborted it. The takeover looked for
uncommitted records only in topics whose id was unchanged. It found none, and so continued after the aborted transaction.

**Fix.** A deleted topic is one more partition without evidence in [`TransactionAudit`](kafka-2-deleted-commit-marker.md). Its records count as published
only if a commit marker of the transaction exists somewhere. Otherwise the new topic, which cannot have them, receives them.

The tester's suggestion, to go back whenever the progress record is not committed, would repeat records if Kafka had omitted only the progress
topic's marker and another output topic showed the commit.

Kafka 4.0 names the topic of a batch instead of giving its id, and would accept a batch for the new topic under the old position. A writer now also drops
its position when the metadata has another topic id. That was not run, since the tests have Kafka 4.4.

**Test.** `RepeatedTakeoverTest.publishesToRecreatedTopicUnlessTransactionHasCommitted`. **Cost.** None expected; not measured.
