# A read_uncommitted consumer can see a record twice

**Found by** a model's review of the documented limits.

**Symptom.** In a topic that is written with transactions, a writer crashes before its commit. Kafka aborts the batch and the takeover publishes it again. A `read_uncommitted` consumer, which is Kafka's default, sees both copies.

**No fix exists on a topic with Kafka's default settings.** The names are those of Kafka 4.4.0's source. A batch is transactional or it is not.

1. *Transactional.* A `read_uncommitted` fetch returns it once it is replicated, and nothing removes it. Let all workers stop between the append and `EndTxn`. `TransactionCoordinator.abortTimedOutTransactions` aborts it after the transaction timeout,
   which `validateTransactionTimeoutMs` limits to `transaction.max.timeout.ms`, 15 minutes. Only two-phase commit is exempt: brokers disable it by default, and `handleInitProducerId` refuses `keepPreparedTxn` as not implemented.
   After the abort, a second copy is a duplicate for `read_uncommitted` readers, and no second copy is a loss for `read_committed` ones.
2. *Not transactional.* The broker's only check is the producer's sequence, and `ProducerAppendInfo.checkSequence` accepts any sequence without state for the producer. The state ends after `producer.id.expiration.ms`, one day, or with the producer's records.
   Let a writer pause before its send, a successor publish the record, and the state end. To the broker, the resumed writer's batch equals a first one. It becomes a duplicate for *all* readers.

A limit on the age of a batch's timestamp closes the second case, and the sink drops transactions on every topic that has one. The sink cannot set it: `message.timestamp.before.max.ms` would make the topic refuse other producers' records.
It cannot refuse such readers either, because the isolation level is a field of each `Fetch` request, which no API reports. Committing a crashed writer's transaction within the timeout would make duplicates rarer, but not prevent the history above.

**Remedy.** `isolation.level=read_committed`, or the topic settings in the Kafka guide. The worker logs which topics need it.

**Expected failure.** `KafkaSinkTest.failsToPublishOnceForUncommittedReadersAfterCrashBeforeCommit`.
