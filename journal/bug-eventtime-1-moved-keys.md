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
   effect. Beyond it, a partition counts as no later than the median of its look-ahead, unless [its first timestamp is trusted](bug-clients-3-delayed-records-reverse-moved-keys.md). A window that lies far ahead is [extended](bug-streams-3-misdated-records-exceed-window.md).
5. **The end is a set of offsets:** the sample taken 5.5 minutes after the attempt began. After a checkpoint beyond it, a new attempt spreads the partitions again.

## What Kafka cannot tell

A batch stores an offset, a leader epoch, a producer id and sequence, and a timestamp. All but the timestamp are per partition. In each row, the reader has the same data in both histories when it must decide, and they need
opposite decisions. A and B are records of one key, and P and Q are partitions.

| Case | First history | Second history |
|---|---|---|
| Reversed timestamps, no sample between | A goes to P with the time 2 from a fast clock. After its acknowledgment, B goes to Q with the time 1. | B goes to Q at time 1. A producer with the former count then sends A to P at time 2. One producer does the same after two additions, or with a partitioner that selects the other way. |
| Equal timestamps | A goes to P, and B to Q in the same millisecond | The reverse, by a producer with the former count. The merge assumes the first. |
| A retry without waiting | B is in Q. A is in the producer's buffer, and reaches P up to `delivery.timeout.ms` later. | B is in Q, and A does not exist. Waiting would delay all records by that timeout. Once A is there, the logs equal those of B, its acknowledgment, and then A with a slow clock. |
| A producer keeps the old count for over 5.5 minutes | It is silent until the merge has ended, and then writes | It does not exist. Only an endless merge covers both; `metadata.max.age.ms` extends the time. |
| Three brokers learn of the partition later than a producer has written to it and the worker has fetched the key's next record | As stated | No partition was added. Clients cannot read the controller's log. |

Two cases are ambiguous only within a bound, so they have a fix that was not built:

| Case | First history | Second history | The fix and its cost |
|---|---|---|---|
| In a backlog, a partition's look-ahead has records that lie ahead, and the deciding record is beyond it | They are misdated, and A is behind them. They must run first. | They are correct. One is B, and A is beyond another partition's look-ahead. They must wait. | An index of all keys of the backlog, which has no bound in memory, or one pass over the backlog for each look-ahead |
| A new job starts just after an addition, and all retained keys match the present count or the topic is empty | A producer with the old count has not written yet | The topic never grew | A merge at the start of every job, which would then have one reader for 5.5 minutes |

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
One run on four cores that other tests also used, with one broker, two workers of one task and default heaps: a backlog of 2 million records of 50 bytes in 1,000 partitions was read at 36,000 records/s
with the merge, and at 243,000 without. At 5,000 records/s, an addition from 900 to 1,000 partitions caused no lag, failure or reversed key, and the partitions were spread again 5.5 minutes later.
A new attempt in that time starts the 5.5 minutes again, and load is not rebalanced. An open transaction or an unreachable partition stops the whole source. There are two handovers instead of one.
At all times, each worker's fetches wait for one small request to up to three brokers; that latency is not measured. `Source.setAlignment` and `ReaderAlignment` have changed.

**Expected failure.** In `RecordMergerTest`, `keepsOrderOfMovedKeyWithoutUsableTimestamps` shows reversed and equal timestamps and the look-ahead, and `keepsOrderOfSendingWhenRetryReachesFormerPartitionLate` the retry. In the other three cases the records are not merged at all, and they have no test.
