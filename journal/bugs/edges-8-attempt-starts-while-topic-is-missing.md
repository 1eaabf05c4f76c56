# A smaller recreated topic stopped an attempt that had begun before it

**Found by** a model's independent test of the connectors, before the release.

**Symptom.** A worker was lost while the output topic was deleted. After its creation with 2 partitions instead of 4, the job stopped and asked for the missing ones.

**Cause.** The attempt's tasks encoded records with the deleted topic's count, while its writer began only in the new topic, with sequences. Those [forbid moving a record](clients-4-recreated-with-fewer-partitions.md).

**Fix.** The encoders register each topic id and count that the attempt uses. If a deleted one had more partitions, the writer uses transactions for that topic. The next attempt, which the discovery of the new topic starts, returns to sequences.

**Rejected.** Ending the attempt: its progress record would already have selected sequences for those records.

**Test.** `SequenceSinkTest.movesRecordsThatAttemptHasEncodedForDeletedTopicWithMorePartitions`.

**Cost.** Transactions until the next attempt.
