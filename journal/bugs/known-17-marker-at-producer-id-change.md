# A marker that Kafka omitted at a change of producer id stopped the job (partly open)

**Found by** a model's review of the documented limits. The code confirms it; the omission itself was not reproduced at that moment.

**Cause.** A takeover repairs an omitted marker with an empty transaction of the same producer id. After 32,767 epochs Kafka gives the transactional id another one, and the old id can write nothing more.
That affected the last transaction of an id, and those before it whose takeovers used up the remaining epochs.

**Fix.** With 64 epochs left, the writer confirms that all its transactions have their markers, and uses up those epochs with empty transactions, which need no marker. Each transaction with records thus leaves
about 64 epochs for its repair.

That left about 60 takeovers in a row that all fail, and a last transaction of 0.2.0. A larger reserve only moves that limit, because each takeover's fence takes an epoch. So a takeover that finds an open transaction of a former producer id now sends
`WriteTxnMarkers` to the partition's leader (`FormerProducer`), as `kafka-transactions.sh abort` does, and publishes those records again. No coordinator decides for that id any more, so the abort races with nothing.

**Wrong guess.** That only a transaction's own producer id can write its marker.

**What remains.** That request needs Alter on the cluster. Without it, Kafka offers no way to end the transaction; the job stops and names the permission. An omitted marker of 0.1.0 with a former id still stops the job, because its records may be the only copy.

**An attempted proof that this has no fix** had three steps. A second model checked them against the source of Kafka 4.0:

| Step | Verdict |
|---|---|
| Only a marker ends an open transaction. | Right: `ProducerStateManager.isProducerExpired` keeps a producer that has one. |
| Only `WriteTxnMarkers` appends a marker, and a coordinator sends it only for the current producer id. | Right: `KafkaApis` requires Alter or ClusterAction, and `TransactionCoordinator` refuses another id. |
| Each takeover must take an epoch before it repairs anything. | **Wrong.** `DescribeTransactions` gives the id and epoch, `AddPartitionsToTxn` accepts them, and `EndTxn` up to version 4 does not raise the epoch. |

A test on Kafka 4.4 set the epoch to 32,766 after an omitted marker, and sent those requests three times. The open transaction ended, and the epoch stayed. So failed takeovers need not use up the reserve, and that stop is an **open bug**.

**Not built.** Such an abort before the fence. A takeover must first commit a replacement of the progress record, or the old record's commit marker can outlast the evidence of the abort, which would lose output. Without a fence, that commit could mix with another writer's transaction.

**What has no fix.** Kafka also forgets a producer id after `transactional.id.expiration.ms` (7 days) without a transaction (`TransactionStateManager.shouldExpire`). If the job is down that long after an omitted marker, the first two steps apply. That is an assumption in the guarantees; it was read, not run.

`ReplicatedTopicTest.failsToEndTransactionOfFormerProducerIdWithoutAlter` shows the stop and its message. Its proxy returns the authorizer's error.

**Test.** `RepeatedTakeoverTest.leavesEpochsForTakeoversAfterEachTransactionOfProducerId` sets the coordinator's epoch close to its limit. It also covers takeovers on both sides of the change. `ReplicatedTopicTest.writesOmittedMarkerAfterTakeoversHaveExhaustedProducerEpochs` has Kafka omit a marker, and then sets the epoch that the failed takeovers would leave.

**Cost.** Once in 32,700 transactions, a stream pauses for 64 requests. The whole test, with 13 transactions and a takeover, takes about 0.6 s on one broker.
