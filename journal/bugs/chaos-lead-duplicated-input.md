# The load generator of `keylane chaos` duplicated input

**Symptom.** One run on overloaded cores ended with "The broker acknowledged 60008 records, but holds 60161", after `kafka_crash`. The generator's log had `NOT_ENOUGH_REPLICAS`, then `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Probable cause.** Kafka's producer snapshot holds only each producer's last batch. After all brokers restart, the retry of an earlier batch that was appended but not acknowledged is out of order instead of a duplicate. The producer then raises its epoch and writes it again.

**Change.** The generator of chaos runs keeps one request in flight per broker. Its events, schedule and all checks are the same. The failure was not reproduced, so the effect is unconfirmed.
