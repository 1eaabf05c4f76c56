# A marker that Kafka omitted at a change of producer id stopped the job

**Found by** a model's review of the documented limits. The code confirms it; the omission itself was not reproduced at that moment.

**Cause.** A takeover repairs an omitted marker with an empty transaction of the same producer id. After 32,767 epochs Kafka gives the transactional id another one, and the old id can write nothing more.
That affected the last transaction of an id, and those before it whose takeovers used up the remaining epochs.

**Fix.** With 64 epochs left, the writer confirms that all its transactions have their markers, and uses up those epochs with empty transactions, which need no marker. Each transaction with records thus leaves
about 64 epochs for its repair.

**What remains.** About 60 takeovers in a row that all fail while the partition has no leader can still exhaust them, as can a last transaction of 0.2.0. The job then stops and names the remedy, as before.

**Test.** `RepeatedTakeoverTest.leavesEpochsForTakeoversAfterEachTransactionOfProducerId` sets the coordinator's epoch close to its limit. It also covers takeovers on both sides of the change.

**Cost.** Once in 32,700 transactions, a stream pauses for 64 requests. The whole test, with 13 transactions and a takeover, takes about 0.6 s on one broker.

**Expected failure.** `ReplicatedTopicTest.writesOmittedMarkerAfterTakeoversHaveExhaustedProducerEpochs` has Kafka omit a marker, and then sets the epoch that the failed takeovers would leave. A takeover must fence the former writer before it can trust what it reads, and each fence takes an epoch, so a larger reserve only moves the limit.
