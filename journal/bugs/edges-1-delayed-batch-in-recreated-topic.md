# On Kafka 4.0, a delayed batch repeated results in a recreated topic

**Found by** a model's review of the journal, and reproduced on Kafka 4.0.1 by a model's independent test of the connectors. 0.2.0 has it too.

**Symptom.** A proxy delayed one `Produce` request while the topic was recreated. 12 to 18 results appeared twice.

**Cause.** Kafka 4.0 appends a batch to whichever topic has its name, and a partition without state of the producer accepts any sequence. The takeover kept the stream's sequences only if the new topic
[already had such state](streams-leads-recreated-topics-and-aborts.md). Otherwise it published in a transaction, under another producer id.

**Fix.** While `metadata.version` permits a broker of 4.0, the takeover always continues the sequences, so Kafka refuses whichever copy is second. It first stores the new topic's end offsets, in case that state expires.

**Failed attempt.** The first version did so on all releases, but only if the new topic had all former partitions. That left the duplicate in a smaller topic.

**Rejected.** Transactions for all output on 4.0 would show duplicates to `read_uncommitted` consumers. The old producer id cannot be fenced: a higher epoch needs a batch with a record, or Alter on the cluster.

**The same cause, as a loss.** Kafka 4.0 could refuse a batch between deletion and creation, and append the next pipelined one to the new topic, whose sequence then confirmed both. The new log cannot tell that from a batch
that the old topic took. So there a partition now has one batch in flight. A model's later test reproduced it on 4.0.1 (backlog-4), with 11 lost results.

**The rest (backlog-3).** That test also found that a takeover forgot the sequences if its first lookup missed the topic, and its second found the new one. A missing topic of a sink now ends the attempt at the first.

**Tests.** `RecreatedOutputTest`, which rewrites the request's topic id.

**Cost.** On 4.0, stored records cannot change their partition, so a topic that is recreated with fewer stops the job until the missing ones are added. A partition takes one batch per round trip there; that is not measured.

**Why that stop has no fix.** Let the killed writer have sent a batch for a partition that the new topic lacks. A takeover cannot learn whether that request is still on its way, and Kafka bounds no such delay.

1. Kafka 4.0 appends the batch if a partition of that name exists when it arrives, and has no state of the producer. Without transactions, such state exists only per partition, so nothing can fence the batch while its partition is missing.
2. If the takeover omits the records and the batch never arrives, they are lost.
3. If it writes them to another partition, and that partition is added before the batch arrives, they appear twice.

So only the original partition can take them, where Kafka refuses the second copy. The job could add it only with Alter on the topic, and would move the keys of all its other producers and consumers.
Transactions would fence the batch, but are rejected above. The stop is therefore an assumption in the guarantees. `RecreatedOutputTest.failsToPublishStoredRecordOfMissingPartition` shows it, and then that the added partition accepts the delayed batch.

**Second reader.** A model checked that proof against the source of Kafka 4.0, and found it right. `Produce` has no topic id before version 13 (4.1), `KafkaApis` checks only the partition's name,
and `ProducerAppendInfo` accepts any epoch and sequence of a producer without state. The proof covers a request without an answer, which a kill or a timeout can leave at any recreation.
It does not cover a writer that survives with all answers: its takeover could move the records, but does not know that, and also stops. A sealed stream, as after a stop, moves them.
