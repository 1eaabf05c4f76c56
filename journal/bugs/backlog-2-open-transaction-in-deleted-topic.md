# The open transaction of a deleted output topic was lost

**Found by** a model's independent test of the Kafka fixes.

**Symptom.** In 7 of 7 recreations, the results of the open transaction were uncommitted in the old topic and missing in the new one.

**Cause.** Kafka commits the transaction all the same, and the takeover took the progress record's marker for that of the deleted partitions too.

**Fix.** The takeover repeats that transaction unless its publication is known. It is known if this process has seen its markers, or if the coordinators count its epochs as published (`StreamWriter.setReplayCheck`); the outboxes may be gone then.
It is not repeated if the new topic has its records, as it may on Kafka 4.0.

**Failed attempt.** That alone still lost 3 of 8. The coordinator writes a marker to whichever topic has the name, so the writer saw its markers in the new topic and reported success. It now checks the topic ids with the leaders afterwards.

**Two further causes** were read in the code, and not reproduced on a broker of Kafka 4.0:

- That version can split a transaction between the old and the new topic, and any record in the new one counted as all. The writer now also checks the ids before the commit, so a split transaction is aborted and repeated.
  A delayed copy of a batch could still arrive between that check and the commit. The takeover therefore counts the records, and stops with the cause if the new topic has only some.
- An unanswered check counted as a confirmation. It is now repeated until the present leaders answer.

**Tests.** `RepeatedTakeoverTest.repeatsTransactionInRecreatedTopicUnlessItsMarkersWereSeen`, `RecreatedOutputTest.repeatsOpenTransactionUnlessNewTopicHasItsRecords`, `endsAttemptIfTopicIsRecreatedBeforeLeaderConfirmsItsId` and `stopsUntilTopicWithPartOfTransactionIsRecreated` there, `PublisherTest.offersReplayOnlyOfOutputThatIsNotCountedAsPublished`.

**Cost.** One metadata request to each leader after each transaction, and one before it while `metadata.version` is that of 4.0; not measured. The new topic can repeat a transaction that the old one had committed, if the deletion preceded that check or another worker takes over.
