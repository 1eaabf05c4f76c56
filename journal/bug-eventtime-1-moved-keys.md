# Moved keys lost their order during a pause

**Found by** a model's independent test of input order and event time. This entry also has the design that fixes eventtime-2 to 4, kafka-4, kafka-5, known-9 and known-48.

**Symptom.** After partitions were added, a worker pause of 1.25 s or a storage outage ran refunds before their purchases.

**Cause.** Readers in many tasks advanced in steps of 1 s of producer timestamps, paced by checkpoints. A partition that had caught up reported "no limit", and that report
never expired. The rule also trusted the first timestamp of an added partition, a guess of the partitioner, the last stable offset, and the timestamp of each next record.

## Design

1. **No record passes an unknown partition.** After each fetch, up to three brokers are asked whether the next partition exists, before the records are released. Formerly
   only the reader of partition 0 asked. If it exists, the attempt emits nothing that it has fetched since, and the worker requests a new attempt at once.
2. **One task reads all partitions** while the attempt has former partition counts. The exchange keeps one sender's order, so nothing depends on reports, checkpoints or
   pauses, and no task waits for another. A chained operator sorts by that task's order instead of by partition.
3. **That task merges by offsets first** (`RecordMerger`). It samples the confirmed log end offsets of all partitions every 10 ms, also under backpressure. If A was acknowledged before B was
   sent and sample N covers B, sample N + 1 covers A. So B waits until it has been compared with everything up to N + 1, which includes open transactions, and it precedes
   everything beyond.
4. **Timestamps order the rest**, to the millisecond. Within 16 MiB of look-ahead, a record also waits for an earlier one of its Kafka key, so a misdated record of another key has no
   effect. Beyond it, a partition counts as no later than the median of its look-ahead. A window that lies far ahead is [extended](bug-streams-3-misdated-records-exceed-window.md).
5. **The end is a set of offsets:** the sample taken 5.5 minutes after the attempt began. After a checkpoint beyond it, a new attempt spreads the partitions again.

## What Kafka cannot tell

Take two logs, each with one record of a key, both written while nothing sampled the end offsets. A batch stores an offset, a leader epoch, a producer id and sequence, and a timestamp. All but the
timestamp are per partition, so the two orders of writing give the same bytes except for timestamps. "Old partition first" does not decide it: a producer with old metadata may write
after one with new metadata. These cases remain:

| Case | Why |
|---|---|
| The key's own two timestamps are reversed or equal, and no sample lies between the records | See above. Equal ones are ordered old partition first, by the two default partitioners. `LogAppendTime` replaces the producers' clocks with the brokers'. |
| In a backlog, over half of a partition's look-ahead is misdated, and the key's other record is beyond the look-ahead | A larger look-ahead would move this limit, but no bounded one removes it. |
| A producer keeps the old count for over 5.5 minutes | Kafka does not know a producer's metadata. `metadata.max.age.ms` extends the time. |
| All three brokers that are asked learn of the partition later than a producer has written with it and the worker has fetched that record | Clients cannot read the controller's log. |
| A new job starts just after an addition, and the keys at its start all match the present count, or the topic is empty | Kafka does not record additions. |

## Rejected

| Idea | Fault |
|---|---|
| Cuts at high watermarks, with parallel readers | Partitions are sampled at different times, so a cut is not consistent, and a backlog has no cuts at all. |
| Finite reports and smaller steps | Each step costs a checkpoint, so 1 ms steps cannot keep up. |
| Sorting each epoch at the receiver | Backpressure ends an epoch in the middle of a range of timestamps. |
| The minimum of the look-ahead as a partition's time | It repairs a future timestamp, but one late record pulls all records before it forward. |

`kafka-publishing.md` had rejected one merging task for its speed. Nothing else gives the order.

**Tests.** `RecordMergerTest`, `AddedPartitionTest`, `MembershipTest.keepsFormerPartitionCountUntilReadersHavePassedAddition`, `ChainedOrderTest.keepsOrderOfOnlyReaderAcrossPartitions`.

**Cost.** From an addition until the job has read 5.5 minutes beyond it, the source has the throughput of one task. A faster input lags, and the headline rate would lag by tens of minutes or more; that is an estimate.
A new attempt in that time starts the 5.5 minutes again, and load is not rebalanced. An open transaction or an unreachable partition stops the whole source. There are two handovers instead of one.
At all times, each worker's fetches wait for one small request to up to three brokers; that latency is not measured. `Source.setAlignment` and `ReaderAlignment` have changed.

**Expected failure.** `RecordMergerTest.keepsOrderOfMovedKeyWithoutUsableTimestamps` shows the first two rows of "What Kafka cannot tell". In the other three the records are not merged at all, and they have no test.
