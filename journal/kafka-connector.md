# Kafka connector

This page is about the first version, on `KafkaConsumer` and `KafkaProducer`. [Batch clients](kafka-batches.md) replaced both.

All numbers: Kafka 4.4.0, one local broker, 16 partitions, JDK 17, on a machine that other builds kept busy. Variants
alternated, and each list has one figure per run. CPU is that of the client's Java threads.

## Producer settings

**Problem.** Publishing is the largest fixed cost per event in a worker. Measured: transactions of 15,000 scores.

| Settings | CPU per transaction, ms | Wall time, ms |
|---|---|---|
| Kafka's defaults: 16 KiB batches, linger 5 ms | 40.9, 36.8, 41.1 | 45, 41, 49 |
| 64 KiB, linger 100 ms | 22.4, 24.9, 29.7 | 25, 31, 35 |
| 256 KiB, linger 5 ms | 22.4, 31.3, 31.9 | 27, 37, 38 |
| **256 KiB, linger 100 ms** | 29.7, 22.1, 22.4 | 44, 34, 35 |
| The same with LZ4 | 28.8, 27.9, 25.2 | 39, 42, 37 |

Large batches save about 40%. The differences among the other rows are close to the noise; the chosen row has the lowest
median, 1.5 us per record. LZ4 showed no gain on loopback, so compression is left to the user. A transaction of 1,000
records took 3 to 5 ms of CPU and 8 to 14 ms of wall time with every variant, so about 2.5 ms of CPU is fixed.

Building record batches directly would avoid the producer's work per record, but needs Kafka's internal classes and an
own implementation of its transaction protocol. It was not tried.

A batch of 256 KiB can exceed a topic's `max.message.bytes`. The producer then splits it, which a test with a limit of
20,000 bytes confirms, so only single records are checked against the limit.

## Consumer settings

At 100,000 records/s in small producer batches, over 2 s per run, with the JIT still warming up across runs:

| Settings | Fetcher CPU per record, ns | Task wake-ups per second |
|---|---|---|
| Kafka's defaults: answer at the first byte, 500 records per poll, 64 KiB socket buffer | 2993, 2187, 2104, 1950 | 292 to 333 |
| **Answer at 1 MiB or after 10 ms**, 4,096 records per poll, system socket buffer | 1842, 1453, 1199, 959 | 57 to 78 |

The mean age of a record at the task was 12 to 18 ms with the chosen settings, and 6 to 58 ms with the defaults.
The price is that an idle reader sends 100 empty fetches per second.

## Takeover

Fencing took 17 to 28 ms and reading the progress record 32 to 51 ms (266 ms for the first read in a JVM). A new reader
delivered its first record after 46 to 102 ms.

A stream adds two offsets to the progress topic per transaction, and compaction trails far behind. So the reader
searches backwards from the high watermark in growing ranges instead of reading the whole topic.

## Recreated topics

The consumer's source shows that it adopts a new topic id from metadata and keeps its offsets, and it exposes no topic
id. A periodic check would let records of the new topic through between two checks. But the consumer calls a
deserializer that implements `ClusterResourceListener` on each metadata update. The fetcher checks the id after each
such update, before it hands over the records of that poll. In steady state that is one request every five minutes.
