# Stale brokers, omitted markers and publishing without transactions

## Problem

With three brokers, of which one loses only its controller or is paused, release 0.1.0 gave:

| Scenario, fraud job at 2,000 events/s | 0.1.0 |
|---|---|
| The progress topic's leader is deposed; 21 takeovers | 107,591 duplicates, no error |
| A leader of input and output is deposed for 60 s | Gap of 52.5 s |
| A broker is paused for 60 s | Gap of 60.3 s |

Each takeover created four clients, and each believed whichever broker it had picked. With one partition per task, transactions
also could not keep up with the checkpoints.

## Decisions

**One metadata thread instead of Kafka's `Metadata`.** Kafka's clients ask one broker and keep asking it while it answers. Shorter
timeouts help against a paused broker, but not against a deposed one, which answers at once. The monitor asks all brokers, so
the admin client and the consumer are gone from the connector. Only one broker per round describes the topics: at 50 workers and
2,000 partitions, all of them would answer 100 large requests a second.

**Positions are in the progress topic, not in the checkpoint.** The modelled protocol stores the producer id, counts and offsets with each
checkpoint. That would add streams x partitions numbers to every Raft entry. A transactional progress record twice a second holds
the same facts, keeps the engine unaware of sequences, and restores fencing within half a second. The price is that outboxes are
kept half a second longer and read again at a takeover, and that losing the progress topic's tail stops the job.

**Omitted markers are repaired only by aborting.** The first plan was an empty transaction with the same outcome as the original. If that
repair is itself fenced or times out, it aborts committed records. Aborting and publishing the partition's part again is
idempotent, and reuses the counts that sequences need anyway. Only streams of 0.1.0, whose outbox may be gone, are committed.

**One request per broker instead of five.** A publication usually has one batch per partition. On a backlog, `acks=1` removes the wait
for replication, which was the larger part. At first, a publication also waited for the slowest broker of the previous one; at full size
that phase had a p50 of 52 ms. Now each broker continues by itself. Sending everything with `acks=1` and confirming it with the progress
record would avoid the wait too, but the worker would no longer know when output is visible.

**Unclean election on input topics is not refused.** The checkpointed leader epoch finds each truncation that affects the job, and
a refusal would need the permission to read the topic's configuration.

**A cluster with one registered broker is still accepted.** Fenced brokers now count, and lost writes stop the job.

## Results

| Scenario | Transactions | Sequences |
|---|---|---|
| The progress topic's leader is deposed | No duplicate | No duplicate |
| A leader of input and output is deposed | Gap of 10.3 and 9.5 s | 8.0 and 8.2 s |
| A broker is paused | 12.5 and 14.5 s | 9.4, 8.6 and 26.3 s |

Kafka's failover takes about 9 s of each gap, and a marker for the paused broker up to 4 s more. Killing one of up to four workers at
20,000 events/s left gaps of 0.7 to 1.1 s, of which 0.45 s passed before the new attempt.

The run with 26.3 s exceeded the limit of 20 s. Its failover took 9.4 s. The long gap began 51 s into the fault, on a machine with a load
average of 220, when both other brokers and a storage node also stopped answering. The output was right in all runs.

`PublishBenchmark`, with three brokers on one machine whose cores were all busy with other work, and no added round trip. Six streams
send 96,000 records/s with LZ4, every 25 ms. A is 0.1.0; its time ends at the commit's response, and the others' at visibility. These runs
precede the independent brokers.

| | A | E: transactions | D: sequences |
|---|---|---|---|
| 60 partitions, p50 / p99 in ms, three alternating runs | 92 / 145, 98 / 180, 106 / 197 | 34 / 109, 63 / 136, 64 / 131 | 8 / 20, 13 / 33, 10 / 29 |
| Broker CPU seconds, median | 34 | 36 | 18 |
| Client cores, median | 0.22 | 0.38 | 0.20 |
| 12 partitions, one run | 77 / 141 | 50 / 162 | 6 / 22 |
| One partition on a backlog, records/s, one run; A uncompressed | 545,000 | 1,095,000 | 1,884,000; 910,000 with zstd |

D wins, and is used wherever a topic qualifies. E pays client CPU time for seeing its markers.

## Wrong guesses

- `acks=1` alone did not lower E's latency (p50 72 and 93 ms against A's 97). Three leaders added their partitions to the transaction
  at once, and waited 20 ms for each other. One `AddPartitionsToTxn` from the client removed that.
- The partition was first selected by decoding the record again, with a decoder of the sink. A sink that two threads shared corrupted it.
- A writer that had seen no error kept its position across a leader change, and so missed an unclean election. A changed leader
  epoch now forces a lookup.

## Open risks

- A loss is missed if it removes all of a producer's records in a partition, and other producers refill the log before the lookup.
- A marker that is omitted exactly when the transactional id changes its producer id, or that 0.1.0 left missing in the progress topic,
  stops the job and needs an operator.
- If a takeover crashes between its abort and its next progress record, and compaction then removes the aborted record, the next
  takeover can repeat a part of one transaction.
- A running writer takes a stable offset for a commit marker. KAFKA-21349 can put an abort marker there.
- Progress records of 0.1.0 name no topics. A restore retires such a job only while a topic has its producer state.
- An added input partition is read after the backlog of the others. That does not order a key that moves between two old
  partitions, or whose producer switches after the discovery; the log holds no trace of when that happened.
