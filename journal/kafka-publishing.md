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

**One request per broker, unless batches are full.** A publication usually has one batch per partition. On a backlog, `acks=1` removes the wait
for replication, which was the larger part. At first, a publication also waited for the slowest broker of the previous one; at full size
that phase had a p50 of 52 ms. Now each broker continues by itself. Sending everything with `acks=1` and confirming it with the progress
record would avoid the wait too, but the worker would no longer know when output is visible.

**Unclean election on input topics is not refused.** The checkpointed leader epoch finds each truncation of records that the job has read
(`stopsWhenUncleanElectionTruncatesInput`). Records that Kafka loses before any read leave no trace for a consumer. A refusal would save none of
them, and an operator can force such an election whatever the topic's setting is, as that test does.

**One registered broker is accepted only if the cluster is built for one.** Kafka creates its transaction log once it has
`transaction.state.log.replication.factor` brokers, by default 3. A sink that sees one broker waits for that log and counts again. This needs no
further permission. A true single broker stays accepted, because development depends on it, and each write that it loses stops the job.

**`read_uncommitted` readers of topics with transactions can see a record twice.** They never see a result without a checkpoint. Three ways to prevent it were considered:

| Option | Why not |
|---|---|
| Refuse to run beside such readers | The isolation level is a field of each `Fetch` request. No group or cluster API reports it. |
| Commit a crashed writer's transaction instead of aborting it | The coordinator aborts it by itself after `transaction.timeout.ms`, and `InitProducerId` always does. |
| Use sequences on all topics, or set `message.timestamp.before.max.ms` for the user | Without the setting, a paused writer can repeat records for `read_committed` readers too. With it, the topic refuses old timestamps of other producers. |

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

## Sequences of several faults

Each was found by reading, and has a test that fails without the fix. The tests use real compaction and unclean elections. They produce different
outcomes of one transaction with the admin API's abort marker.

| Sequence | Was | Fix |
|---|---|---|
| A takeover publishes under an aborted progress record, which compaction then removes | Repeated output | It commits the record again first. |
| A takeover aborts a progress record whose marker was omitted, and crashes; compaction removes it | Repeated output | It first stores a replacement outside any transaction. Committing again is not enough: that transaction can be aborted too. |
| The last progress records are lost, and their output went only to partitions that the surviving record does not list | Repeated output | Those partitions are searched from the record's timestamp. The job stops. |
| Two takeovers distribute stored records of 0.1.0, which name no partition | Lost and repeated output | Records without a key go to partition 0, and the progress record fixes the partition count. A custom partitioner with such records stops the job. |
| The coordinators lose commits, and the takeover has no record for a partition | Repeated output | The takeover adopts the producer state of all partitions. The job stops. |
| A partition is added after the stream's start, and retention removes offset 0 | A false stop | A progress record stores its high watermark before the first batch. |
| Kafka loses all records of a producer, and others refill the log | Lost output | The position has the offset of a confirmed record. Without producer state, the log must have the producer's batch or a gap there. |
| Two coordinators decide one transaction differently (KAFKA-21349) | Lost output | The writer reads the markers if `EndTxn` was repeated, and a takeover if their coordinator epochs differ. Reading them always would fetch the output of all streams. |
| A savepoint of 0.1.0 is restored after its producer state has expired | The original was not retired | Its markers in the log show the topics. |

## Keys that added input partitions move

Reading added partitions after the backlog of the others did not order a key that moves between two old ones. A log shows the time of the addition only
as the first timestamp of an added partition, and each producer switches up to `metadata.max.age.ms` later.

| Option | Verdict |
|---|---|
| One task merges all partitions by timestamp | Exact up to the producers' clocks, but 5 minutes of 2 million events/s would take one task half an hour. |
| One attempt per step | Hundreds of restarts |
| A barrier at the switch | Exact for producers that switch together, and for no others |
| That barrier, and steps of 1 s around it, paced by checkpoints | Chosen. It needs one number per source in reports and directives, and holds no reader of a job without lag for more than the barrier. |

A few moved records reach old partitions just before the first reaches an added one. The key's hash identifies them, and they count as behind the switch.
A reader's progress is published only after the next checkpoint's acknowledgment, because the exchange does not order two senders within an epoch.

## Gaps after a broker fault

| Observation | Cause | Evidence |
|---|---|---|
| "Without transactions", output resumed 3.4 to 4.1 s after the failover, and publication once took 2 to 7 s after a start | Those runs did use transactions. The chaos job builds two equal `KafkaCluster` objects, and the engine published through the last, which knew only its own topic. The log still said "without transactions". Equal destinations are now merged. | A trace of the publisher showed it waiting for markers. With cold, overloaded brokers, each of a transaction's five requests took up to 1.5 s. |
| With transactions, or in a takeover, up to 4 s after the failover | The coordinator has one request per broker in flight, and sends a marker to the new leader only after `request.timeout.ms`. Until then the open transaction hides all later records, so another transactional id would not help. | `TransactionMarkerChannelManager`. Fencing ended 12 s after the fault, at the third timeout of 4 s. The recommended value is now 1.5 s; the same setting limits a follower's fetch, which may wait 0.5 s. |
| 2.6 to 3.2 s after a leader was deposed | A follower began to fetch from the new leader 2.7 s after the failover, so the high watermark stood still. `replica.fetch.backoff.ms=100` is now recommended. | The follower's log and the publisher's trace. One run with that setting had 1.5 s. |
| 25 s after a zone cut at full size | Kafka accepted no progress record for 23 s. The zone had the active controller, and after the failover 15 partitions had one in-sync replica for 12 s more. | 11,041 `NotEnoughReplicasException` for the progress topic in the brokers' logs. They do not show why the second replica was out. |

The progress topic has one partition, so its outage stops each takeover. A takeover that needs no marker would have to fence without the transactional id, and was not built.

`keylane chaos` with three workers and 2,000 events/s, all on four cores of a busy machine. Each figure is one run, in seconds.

| Case | Limit | Sequences | Transactions |
|---|---|---|---|
| `paused_broker`, after the failover | 2 | 0.7 (a) | 1.1, 0.7 |
| `deposed_input_leader` | 2 | | **2.3**, 0.5 |
| `deposed_progress_leader` | 2 | **3.2** (a), 1.5 (b) | 1.5 |
| `zone_cut`, after the failover | 2 | 0.8, 1.6 (a) | **4.9**, **4.5**, 1.6, 1.6 |
| `kafka_cut` | 5 | 3.8 | 3.9 |

Brokers had a request timeout of 4 s, in (a) 1.5 s, and in (b) also the shorter back-off. The 4.5 s were a marker's retry. In the run with 4.9 s, the trace shows no wait for Kafka during 4.3 s of
one takeover; four runs with more tracing did not repeat that. The zone cut (a) missed its p99 with 1.8 s, at a load average of 170.

The three scenarios of the first section verify on the final connector, one run each. Their brokers keep the timeout of 4 s.

| Scenario | Sequences | Transactions |
|---|---|---|
| The progress topic's leader is deposed | No duplicate | No duplicate |
| A leader of input and output is deposed | Gap of 9.6 s | 10.8 s |
| A broker is paused | 9.4 s | 10.2 s |

## One partition

The wrong guess was the fetch. On separate machines, at 110,000 to 150,000 events/s, the fetcher was idle and the hot card's task thread was the limit. The publisher
would have been the next one: it was 74% busy, of which 56 points were the wait for its only request.

`PublishBenchmark` on a backlog, with three brokers on four busy cores. This kernel lacks netem, so a TCP relay gave each connection, also between brokers, a round trip of
4 ms and 55 MB/s. Records have 62 bytes after LZ4. Runs alternated.

| 1,000 records/s | One request of up to 4 MiB | Five of 512 KiB |
|---|---|---|
| Sequences | 411, 423 | 450, 467, 462 |
| The same with `replica.fetch.max.bytes` of 8 MiB | 398, 406 | 493, 511 |
| Sequences with zstd | | 620 |
| Transactions | 192 | 285 |
| p50 in ms at 120,000 records/s | 23.5, 22.1, 20.5 | 64.5, 23.2, 20.1 |

The 64.5 ms did not recur, and has no known cause. The remaining limit fits replication: a follower fetches 1 MiB per partition and round trip.
Small batches are not pipelined, because behind a slow broker they could no longer merge. At first a transaction's second batch did not wait for its first, and a broker
that was still ending the previous transaction refused both.

**LZ4 stays the default.** On generated records in the format of scores, in batches of 200, it gives 74 bytes for 0.24 us, and zstd at level 1 with a reused context 39 bytes for
0.42 us. Workers send about 420 bytes per event to other nodes, so neither reaches the target of 400, and CPU time is the main figure.

A merge had reverted `fetch.max.wait.ms` from 8 to 20, while the manual said 8. All measurements since then had 20.

## Open risks

- A marker that is omitted exactly when the transactional id changes its producer id, or that 0.1.0 left missing in the progress topic,
  stops the job and needs an operator.
- Once retention has removed all output of a job of 0.1.0, nothing shows its topics, and a restore does not retire it.
- A new job, or a restore in the middle of an alignment, does not know of earlier additions. A producer that switches within half a second of the addition can
  precede a reader's metadata.
