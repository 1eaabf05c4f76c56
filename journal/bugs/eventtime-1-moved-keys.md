# Moved keys lost their order during a pause

**Found by** a model's independent test of input order and event time. This entry also has the design that fixes eventtime-2 to 4, kafka-4, kafka-5, known-9 and known-48.

**Symptom.** After partitions were added, a worker pause of 1.25 s or a storage outage ran refunds before their purchases.

**Cause.** Readers in many tasks advanced in steps of 1 s of producer timestamps, paced by checkpoints. A partition that had caught up reported "no limit", and that report
never expired. The rule also trusted the first timestamp of an added partition, a guess of the partitioner, the last stable offset, and the timestamp of each next record.

## Design

1. **No record passes an unknown partition.** After each fetch, [all brokers](order-2-two-stale-brokers.md) are asked whether the next partition exists, before the records are released. Formerly
   only the reader of partition 0 asked. If it exists, the attempt emits nothing that it has fetched since, and the worker requests a new attempt at once.
2. **One task reads all partitions** while the attempt has former partition counts. The exchange keeps one sender's order, so nothing depends on reports, checkpoints or
   pauses, and no task waits for another. A chained operator sorts by that task's order instead of by partition.
3. **That task merges by offsets first** (`RecordMerger`). It samples the confirmed log end offsets of all partitions every 10 ms, also under backpressure. If A was acknowledged before B was
   sent and sample N covers B, sample N + 1 covers A. So B waits until it has been compared with everything up to N + 1, which includes open transactions, and it precedes
   everything beyond.
4. **Timestamps order the remaining records of one Kafka key**, to the millisecond. A record waits for each earlier one of its key, wherever that is in the backlog; see below. Other timestamps only select among the records that wait for none.
5. **The end is a set of offsets:** the sample taken 5.5 minutes after the attempt began. After a checkpoint beyond it, a new attempt spreads the partitions again.

## The index of the backlog

At first the merge saw only 16 MiB ahead, and guessed the rest from each window's median, its extension and rules of trust. A head that lies ahead is either misdated, and must run
first, or correct after an outage, and must wait. Both look alike within a window, so each rule for one reversed keys in the other (kafka-5, streams-3, clients-3, clients-6, merge-1, order-1).
The guesses are gone. Before a record passes a full window, `BacklogScanner` reads on:

1. One pass keeps a lower bound of the timestamps from each offset on (`TimestampBounds`), in fixed memory.
2. A second pass puts the records that those bounds do not show to be later into `KeyIndex`, by the hash of their key. Beyond two tables on the heap, it uses unlinked files.

An index of the whole backlog would need disk space even for ascending timestamps. One pass for each window's keys needs none, but takes quadratic time when misdated records are spread over a backlog.

The dependencies of keys that were acknowledged in turn and have correct timestamps are all true, so they form no cycle with the offsets. A cycle needs a key that was written concurrently or is misdated itself. It is broken at its earliest head,
which is right with correct clocks. Only there does a threshold remain: a head that is over 20 s ahead of its predecessor, or 2 minutes where [a move explains it](clients-6-concurrent-key-reverses-other-keys.md), counts as misdated.

**Cost.** A backlog beyond the windows is fetched twice, and its disordered parts three times. Only [expiring records](backlog-1-retention-during-scan.md) are emitted during the first pass, which each attempt repeats and which waits for open transactions. A job stops if `java.io.tmpdir` lacks the space for the index.
The backlog of 2 million records below was read at 24,000 records/s, on three cores that also ran tests. On those, 2 million records in 64 partitions, whose keys moved 40 times, were merged in order
at 21,000 records/s, and at 7,400 with runs of other records that were a day off, which put all of them into the index.

## What Kafka cannot tell

A batch stores an offset, a leader epoch, a producer id and sequence, and a timestamp. All but the timestamp are per partition. In each row, the reader has the same data in both histories when it must decide, and they need
opposite decisions. A and B are records of one key, and P and Q are partitions.

| Case | First history | Second history |
|---|---|---|
| Reversed timestamps, no sample between | A goes to P with the time 2 from a fast clock. After its acknowledgment, B goes to Q with the time 1. | B goes to Q at time 1. A producer with the former count then sends A to P at time 2. One producer does the same after two additions, or with a partitioner that selects the other way. |
| Equal timestamps | A goes to P, and B to Q in the same millisecond | The reverse, by a producer with the former count. The merge assumes the first. |
| A retry without waiting | B is in Q. A is in the producer's buffer, and reaches P up to `delivery.timeout.ms` later. | B is in Q, and A does not exist. Waiting would delay all records by that timeout. Once A is there, the logs equal those of B, its acknowledgment, and then A with a slow clock. |
| A producer keeps the old count for over 5.5 minutes | It is silent until the merge has ended, and then writes | It does not exist. Only an endless merge covers both; `metadata.max.age.ms` extends the time. |
| All reachable brokers learn of the partition later than a producer has written to it and the worker has fetched the key's next record | As stated | No partition was added. Clients cannot read the controller's log. |
| A cycle with a head that is over 20 s ahead | The head is misdated, and the key that it encloses is in order. | The head is correct, and the other key's records were in flight together during an outage. |
| A new job starts just after an addition, and all retained keys match the present count or the topic is empty | A producer with the old count has not written yet. It later writes A to P, and then B goes to Q. | The topic never grew, and only B is written. |

The last case has no fix short of a merge. No response of Kafka has the time at which a topic or partition was created, so the start is the same in both histories. Checking each key against its partition
does not suffice either: B is where the present count puts it, so Q's reader has the same data in both, and a checkpoint can cover B while P's reader lags behind A. To tell them apart,
Q's reader must wait until someone has read all other partitions up to a sample after B. That is the merge's dependency, whichever task does the reading: each new job on a new topic would stop as a whole for one slow reader,
open transaction or unreachable partition during 5.5 minutes, against the promises that these affect only their partition. Such a check could still start a merge late, but it cannot tell an old count from a custom partitioner, and it would keep the race. It was not built.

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
Until [load-2](load-2-merge-diagnosis.md), a new attempt in that time started the 5.5 minutes again. Load is not rebalanced. An open transaction or an unreachable partition stops the whole source. There are two handovers instead of one.
At all times, each worker's fetches wait for one small request to each broker; that latency is not measured. `Source.setAlignment` and `ReaderAlignment` have changed.

**Expected failure.** In `RecordMergerTest`, `failsToKeepOrderOfMovedKeyWithoutUsableTimestamps` shows reversed and equal timestamps, `failsToKeepOrderOfSendingWhenRetryReachesFormerPartitionLate` the retry, and
`failsToKeepOrderOfKeyInBacklogCycleAfterLongOutage` the cycle. `AddedPartitionTest.failsToSuspectAdditionToTopicWithoutRecords` shows the new job. In the other two cases the records are not merged at all, and they have no test.
