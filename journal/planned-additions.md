# Planned additions of input partitions

## Problem

After any addition, [one task merged the topic](bugs/eventtime-1-moved-keys.md) for at least 5.5 minutes, at 24,000 to 36,000 records/s. At 2 million events/s, that is a backlog of
hours, by calculation. The merge also depends on timestamps, and seven cases lose their order.

## Decision

Producers pause, and `keylane add-partitions` stores the end offsets as a boundary. An attempt reads up to the first boundary that its parent checkpoint does not cover. The
coordinator starts the next one when a completed checkpoint covers all its offsets. That condition needs no report, clock or common epoch.

**The pause is necessary.** While two producers use different counts, a key can go from partition P to Q and back. No single set of offsets then separates the counts, and only
timestamps could order the key. `--prompt` moves the JVM's start, the permission check and the topic's creation before the pause.

| Where the boundary is stored | Result |
|---|---|
| The coordinators' log | A savepoint from before the addition, an import into another cluster and a new job would lack it. Each job of the topic would need the command. |
| A marker record in each partition | Other consumers would read it, and a new partition's reader could not tell a missing marker from a late one. |
| A consumer group's offsets | They expire after seven days. |
| **A compacted topic, keyed by topic id** | Chosen. Savepoints and exports do not change. It costs one permission, and one metadata request when a worker starts. |

Only the last was built.

**Two entries.** With one entry before `CreatePartitions`, a crashed command would leave offsets that a later, unplanned addition makes wrong. With one after it, a worker
that sees the partitions first would start a merge. So the command proposes, adds, checks that no record lies beyond the offsets, and confirms. A worker waits for a proposal only while
that check could still pass, so an abandoned one blocks nothing once producers write. The check ignores transaction markers, which brokers write after a commit has returned.

**Former counts stay until their boundary is covered.** A job that loses the topic then merges, instead of reading in any order. An unplanned addition before a boundary is merged only up
to it, and one after it only from there.

**Partitions beyond the boundary are assigned, but not opened.** Omitting them would lose a new job's start offsets. Opening them would hold the watermark for the whole backlog.

**A wrapper** that did not forward `discoverKeyMovement` silently disabled all ordering. An abstract method would break each custom source, so `KafkaSource.openReader` instead refuses to
read without an alignment. A wrapper that omits only `discoverBoundaries` merges.

## A new job with a custom partitioner

Such a job always merged, because only a default partitioner could rule an addition out. `setFormerPartitionCounts` now declares the history. Trusting an undeclared topic would reverse
keys in known-9's case of an addition before the first start. So the sample stays, and for other partitioners it looks for evidence of an addition: a key in two partitions, or an empty or late last partition.
It can miss one, which the former merge covered: for example, after retention has trimmed the last partition, if no sampled key has moved. The declaration is exact.

## What failed

The first readers never reached the boundary. They still withheld each record that was fetched after an unread partition had appeared, which before a boundary is the whole backlog.
The merging reader also stopped short of a boundary that followed aborted records.

## Measurements

One run each of the fraud job, on four busy cores.

| Run | Result |
|---|---|
| 8,000 events/s, from 8 to 12 partitions; 151,376 events moved | The producers paused for 0.52 s. The p99 rose from 192 ms to 1.95 s, and was below twice the former after 4 s. One new attempt; all output was right. |
| Two additions behind a backlog, with refunds dated 5 s before their purchases. Before the first boundary: a killed worker, leader and storage node, a stop and an import. | None of 151 moved cards was reversed. |
| The same additions unplanned, without faults | 114 of 151 were reversed. |

The checker's model needs each card in one partition, so the first run's output was compared with the same events in 12 partitions throughout.

At 300,000 events/s, on an idle machine with 32 cores, at `82b3c764`: 2 million cards, the addition at second 25, and a storage node that is down from second 50 to 60.
Each of three runs had a new seed, 11.4 million moved events and one new attempt, and all 27.6 million results were right by the same comparison.

| Median p99 before, ms | Producers' pause, s | Highest p99 of a second, ms | Until five seconds in a row have at most 250 ms, s | Repair, s |
|---|---|---|---|---|
| 173 | 0.39 | 1,507 | 4 | 24 |
| 164 | 0.36 | 1,335 | 4 | 26 |
| 157 | 0.36 | 1,491 | 3 | 22 |

The first run had four seconds of 424 to 664 ms during the repair, and the third 362 ms at the kill.

## Tests

`PartitionAdditionTest` (the command's crashes, transactions, readers, samples), `AlignmentTest` (attempts), `WorkerTest.registersAddedPartitionsOnlyWithTheirBoundaries`, and
`AddedPartitionIT.keepsOrderThroughPlannedAdditionsAfterSavepoint`, whose timestamps decrease at each addition.

## An independent attempt to break it

With 200 keys whose timestamps fall at each addition, the order held for transactions that stay open across two boundaries, a restore with running workers, starts at a timestamp and at the end,
retention beyond a boundary in one partition with and without a declared count, the kill of each of three brokers during the command, and timers with idle partitions in a recreated topic. Three cases failed:

| Case | Result | Fix | Test |
|---|---|---|---|
| A follower is killed before a producer with `acks=1` flushes | The boundary was the high watermark, below 200 acknowledged records; 4 keys were reversed. | The boundary and each check of the pause wait until the high watermarks reach the log ends. The log end itself could be truncated. | `StalledFollowerTest.placesBoundaryAfterRecordThatOnlyLeaderHasAcknowledged` |
| The job may not read the boundaries | It merged, and reversed 98 keys. | A running job waits for the permission, and no merge starts without it. Kafka does not tell such a client whether the topic exists. Requiring it at each start would also stop jobs whose input never grows. | `PermissionsTest` |
| The boundary topic exists with `cleanup.policy=delete` | The command stored boundaries that would expire. | It refuses before the pause. | `PartitionAdditionTest.refusesLogTopicWhoseRecordsExpire` |

Two assumptions remain:

- **Producers resume with the new count.** A record does not show its count unless the partitioner is known. Even then, another task can commit the key's later record before the
  earlier one is read, so only a merge after each addition would prevent the reversal.
- **A new job with a custom partitioner declares an unplanned addition.** Once retention has trimmed the last partition, only a scan of all keys distinguishes that from a topic that never grew.

With one partition delayed by an open transaction, these reversed 70 and 66 of 200 keys; the declaration prevented the latter.
