# Five differences from kafka-clients 4.4.0

**Found by** a model's comparison of both sources.

| Difference | Decision |
|---|---|
| `REBOOTSTRAP_REQUIRED` and metadata without brokers counted as success | The first discards the known brokers and closes all sockets. The second is ignored. A socket also closes when its broker's address changes. |
| A connection had 1 to 3 s, including TLS and SASL | Kafka's 10 to 30 s apply. The TCP handshake keeps 2 s, so that a host's next address is tried soon. |
| No canonical bootstrap names | `BootstrapServers` calls Kafka's resolver. |
| No leader hints (KIP-951) | Fetch and Produce errors update the shared view. A hint without a topic id, as in Produce of Kafka 4.0, is ignored: the epoch of a deleted topic would block its successor. |
| No fetch sessions | `FetchSession` uses Kafka's handler. It repeats the offsets of omitted partitions, which the reader of a new attempt needs. An ended fetcher leaves its session to the broker's eviction. |
| All brokers are asked for a further partition after each fetch with records | **Kept.** A producer can learn of an addition from any broker before the fetched partitions' leaders apply it, so their answers alone prove nothing. The controller's report and one current broker also suffice, but take two consecutive requests and load the controller; that remains the fallback. |

**Tests.** `ConnectionTest`, `LoginTest.connectsIfLoginTakesFourSeconds`, `BootstrapServersTest`. Kerberos was not run.

**Independent attempt.** Under load on three brokers: three rounds of leader moves for input and output, a restart and a kill. Both sink modes gave exact output in one attempt, one of them with 8 fetch session slots per broker. The gain of leader hints was not measured.
