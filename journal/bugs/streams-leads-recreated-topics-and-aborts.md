# Three leads about recreated topics and aborts

**Found by** a model's independent test of the Kafka connector, from reading the code.

## Kafka 4.0 appends batches to a recreated topic

**Cause.** Version 12 of `Produce`, the last of Kafka 4.0, names the topic. Until the writer's metadata shows the new id, a batch without a transaction goes to the new topic, which accepts any first sequence. The takeover assumed that the new topic
had none of the stream's records, and published them again. Kafka 4.1 refuses the old id.

**Fix.** If the new topic has state of the stream's producer id, the takeover keeps the old counts, and so drops those records.
That missed [a batch which arrives later](edges-1-delayed-batch-in-recreated-topic.md).

**Test.** `SequenceSinkTest.dropsReplayedRecordsThatRecreatedTopicHasAccepted`, which rewrites the request's topic id. No broker of 4.0 was run.

**Cost.** None.

## A deleted partition counts as committed if another one has a marker

This was first taken to be right, but [it lost output](backlog-2-open-transaction-in-deleted-topic.md). The writer asks for the commit only after all partitions have acknowledged their records, so a commit marker anywhere shows that the coordinator committed those of the deleted partition too. Either its marker was written, a consumer read the
records and the topic was then deleted, or the deletion came first. The only trace of the difference was in the deleted log. Publishing again would repeat output in the first history.

## Kafka 4.0.0 raises the epoch twice at an abort

It does: when it fences a producer, its `TransactionCoordinator` stores the raised epoch, and `prepareAbortOrCommit` raises it again. 4.0.1 removes the first. `ProgressLog.Entry.isAborted` is then false, which has two effects. The takeover stores a replacement, which is harmless.
And if retention has also removed the transaction's output, the job stops instead of publishing it again. Accepting that marker would be wrong: any version writes the same one if it omits a commit marker in the progress topic and aborts the next transaction before its progress record.
The marker's leader epoch does not separate them, because a coordinator omits markers by its own metadata, which may be stale.
A prototype let the writer also await the progress record's own marker, and declare that with a new version of the record. No later transaction can then end it, and the expected failure passed.
It was left out. While another producer had a transaction open in the progress topic, a publication took 76 ms instead of 16 ms (50 publications, one run each). No request tells 4.0.0 from 4.0.1, so all of 4.0 would pay that.
By reading, it would also turn the stop into repeated output where two coordinators have decided the transaction differently.
A second prototype skipped an epoch after each commit, with an empty abort, and accepted the later marker. The expected failure passed, and so did 16 other cases of `RepeatedTakeoverTest`.
The three cases of `leavesEpochsForTakeoversAfterEachTransactionOfProducerId` timed out; the cause was not examined. The abort took 33 ms in the median of 26, on an overloaded machine.
It was left out too: it needs a new version of the progress record, all of 4.0 would pay that request in each transaction, and nothing verified it on a broker of 4.0.
The guide and the README name the limit. This was read in the source of both versions, and no broker of 4.0.0 was run. The expected failure `RepeatedTakeoverTest.failsToContinueAfterAbortThatRaisedEpochTwiceAndOutputWasDeleted` writes such markers itself.
