# The load generator of `keylane chaos` duplicated input

**Symptom.** One run on overloaded cores ended with "The broker acknowledged 60008 records, but holds 60161", after `kafka_crash`. The generator's log had `NOT_ENOUGH_REPLICAS`, then `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** Kafka's producer snapshot holds only each producer's last batch. After all brokers restart, the retry of an earlier batch that was appended but not acknowledged is out of order instead of a duplicate. The producer then raises its epoch and writes it again.

**Change.** The generator of chaos runs keeps one request in flight per broker. Its events, schedule and all checks are the same.

**Confirmation,** by another model, with Kafka's own producer and without Keylane. It sent one record, and then three whose responses a proxy withheld while the broker restarted.
With five requests in flight, the retry got `OUT_OF_ORDER_SEQUENCE_NUMBER`, and the topic had 7 records instead of 4, in 3 of 3 runs. With one in flight it had 4, in 3 of 3.

So the former generator wrote other input than the model's, and cannot be restored. The change does not ease the time limits: latencies count from an event's scheduled time.

**The same mistake elsewhere.** Keylane's sink also pipelines batches, and no test restarted a broker behind them. It passes: `SequenceSinkTest.writesPipelinedBatchesOnceWhenBrokerRestartsBeforeItsResponses`.
