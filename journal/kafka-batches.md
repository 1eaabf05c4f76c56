# Kafka clients that transfer whole batches

## Problem

`KafkaConsumer` and `KafkaProducer` work per record. Their threads took 2.2 us of a budget of 18 us per event, and made 36% of
a worker's allocation. The task thread also paid a cache miss for each part of a `ConsumerRecord` that the fetcher thread
had built on another core. The [settings](kafka-connector.md) were exhausted, and the supported API has no call that takes
or returns a batch.

## Decision

`io.keylane.kafka.client` sends `Fetch`, `Produce`, `InitProducerId` and `EndTxn` itself. Connections, TLS, SASL, metadata, message
classes, checksums and compression remain those of kafka-clients, through classes outside its supported API. The price:

- The package is tied to one version of the library, and 4.x has moved such classes. An upgrade fails at compile time, and
  `StandardClientsTest` compares both directions with the standard clients for each compression type.
- Interceptors and the clients' JMX metrics are gone.

The code is small because the publisher needs little. It never aborts, has one transaction at a time, and gives up at
the first error that is not retriable; a takeover then decides the transaction. Transaction version 2 has no
`AddPartitionsToTxn`, and restarts sequence numbers with each commit.

## Why output is still written exactly once

The publisher's [rules](output-publisher.md) are unchanged. They need these properties of a producer:

| Property | How | Test |
|---|---|---|
| A repeated batch is stored once. | It is repeated with the same bytes and sequence number. | `writesBatchOnceWhenResponseIsLost` |
| Batches stay in order. | One unacknowledged batch per partition. `OUT_OF_ORDER_SEQUENCE_NUMBER` cannot occur, and would fail the writer. | `ConcurrentTransactionsTest` |
| A commit covers all records. | `EndTxn` is sent after the last acknowledgment, on the same thread. | `followsLeaderThroughFailureAndReassignment` |
| A delayed request cannot join a later transaction. | `Produce` version 12 and `EndTxn` version 5 are required, so each commit raises the producer epoch. | `ignoresBatchThatArrivesAfterItsTransaction` |
| A repeated or late commit takes effect once, or not at all. | The coordinator's rule, as before. | `commitsOnceWhenResponseIsLost`, `ignoresCommitThatArrivesAfterTakeover` |

Which errors are repeated, how aborted batches are dropped and when sequence numbers restart was read from
`TransactionManager`, `Sender`, `FetchCollector` and `CompletedFetch` of 4.4.0. A run of 33,500 transactions, which exhausts the producer epoch,
delivered each record once and in order, and `keylane chaos` found no violation in 9 broker restarts, 7 kills and 9 pauses.
One difference: `UNKNOWN_PRODUCER_ID` fails the writer here, which
costs a takeover.

## What the source gained besides

- A fetch names the topic by id, so the check for a recreated topic no longer depends on a deserializer callback.
- A fetch carries the leader epoch of the last batch. The broker then reports a truncation (`stopsWhenUncleanElectionTruncatesInput`).
- Added partitions. A lookup every 10 s let the watermark pass their first records, and a shorter interval would only have
  narrowed that. The watermark is the minimum over all partitions, so it is enough that one of them is safe: the reader of
  partition 0 asks for the partition count after each fetch, and its watermark stops when the count has grown. That is 50
  requests per second for a whole job, whatever its size.

## Measurements

`standard` with 1.5 million cards at 120,000 events/s, four tasks, on 8 cores of a busy machine, one run each. CPU time in us per event:

| | Standard clients | Batch clients |
|---|---|---|
| Fetcher threads | 1.31 | 0.71 |
| Publisher and producer threads | 1.39 | 0.53 |
| Whole workers | 20.0 | 18.3 |

The task threads took over the decoding, which was 2.5% of their samples.

What remained in the fetchers was a fixed cost of about 400 us per request, in code that runs too rarely to stay in any
cache. So a worker's tasks now share one fetcher, which makes a quarter of the requests with four tasks. That change was
not measured alone.

A first version requested metadata before each retry. With 100 workers and 1,500 partitions on one starved broker, publishers
stayed in `CONCURRENT_TRANSACTIONS` for two minutes, possibly for that reason. Only errors that metadata can explain request it now.

Not changed: LZ4 on the outbox (2.5% of the task thread), and the storage client (about 8%, over a third of it in the
transport's `sendMessage`). Its copies of segments were 1.6%.
