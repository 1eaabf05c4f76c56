# Review for wrong answers and data loss

The store, storage node, coordinator, publisher, task engine and Kafka connector were reviewed by reading their
code. Each fix below has a test that fails without it. Findings about dependencies are in
[dependency-assumptions.md](dependency-assumptions.md).

## Fixed

| Problem | Fix | Test |
|---|---|---|
| A segment of 256 to 512 MiB passed the transport and was acknowledged, but the store refuses it. Once committed, it would end each replica's process on each replay. | The task fails before staging it, and storage rejects it before logging it. | `rejectsSegmentThatTheStoreCouldNotApply`, `refusesSegmentAboveLimitBeforeSendingIt` |
| Coordinators that had lost their logs created the job again, and sent its placement before noticing the loss. A restarted storage node accepts an equal version and deletes the shards that it omits, which defeats restoring the coordinators. | A node that is ahead of the log gets no placement. | `sendsNoPlacementToStorageNodeThatIsAheadOfLog` |
| A read batch had no byte limit: 512 keys could need 8 GiB. With a budget of 1 MiB, 400 of 400 values of 100 KB were buffered. | Readers count results as they read, in steps of 1 MiB, and refuse the rest beyond the budget. Now 11 are buffered. | `refusesReadsOfLargeValuesBeyondQueueBudget` |
| Partitions that were added to the input were not read, while the watermark passed them. | See below. | `readsPartitionThatIsAddedWhileJobRuns`, `AddedPartitionIT` |
| Workers with different window sizes could run in one attempt. | See below. | `refusesWorkerWithOtherArgumentsWithoutNamingThem` |
| A job with checkpoints could not gain its first sink: the missing progress record looked like a deleted one. | An attempt records whether it has a sink, and one without has no streams to take over. | `publishesOutputOfFirstSinkThatIsAddedAfterCheckpoints` |
| The store deleted 100 shards with 100 manifests. | One manifest. | `deletesSeveralShardsWithOneCommit` |

Limiting only one store call would not have bounded reads: readers drain the whole queue before the main loop counts
anything.

### Job arguments

Comparing all arguments forbids per-host addresses. Comparing only values that a job declares leaves a job that declares
none unprotected. So all arguments are compared by default, and a job may narrow that, as the fraud job does. They enter
the graph's hash, which is no longer printed, because a weak password could be guessed from it.

### Added partitions

The Kafka fetcher already saw the topic grow, but only at its metadata refresh, every 5 minutes, and other sources had
nothing. Now one worker repeats the source's own discovery every 10 s and registers again, and the leader starts an
attempt. This needed no new message. Records that reach a new partition within those 10 s can still be late.

## A fixture that was changed after a failure

`ScriptedCluster.startWorkers` starts the replacements 10 ms after the kills; at first it did so at the same instant.

- With the old timing, one test fails: `stopsAfterPublicationAndResumesWithNewWorkers` expects exactly attempt 2. The
  first new worker registers before any sign of the other's death can arrive, so an extra attempt is legitimate.
- No assertion is weaker for it. With the 10 ms, removing the leader's wait for a suspected worker still fails that test
  and `resumesWithNewGraphStatesAndTaskCount`.
- The change did leave the same-instant order untested. `resumesFromLastCheckpointWhenWorkersAreReplacedBeforeDisconnectHintsArrive`
  now covers it: at most one extra attempt, and the same parent checkpoint.

## Suspected, and found correct

- Extent reuse: a run is freed only after a manifest without it is durable and all earlier reads have ended.
- Tombstones: a merge drops one only if no older run's filter matches, and an unloaded filter matches everything.
- Expiry: merges use the flushed watermark, which is in the same manifest as their output.
- Outboxes of an aborted attempt: the next attempt's first segment removes them from the history, also during replay.
- A replaced worker that opens a stream late can fence its successor, which costs an attempt, but publishes nothing.
- Cache eviction against a slow read: a write pins its page through the newest epoch, which includes each pending read.

## Open

- A task could request 1,024 values of several MiB at once and exhaust the worker's heap. Large reads now count against the
  input limit and the worker's budget, and such a burst costs one rollback (`flow-control.md`).
- A job that writes more than 256 MiB to one key group in one checkpoint restarts with an error. Segments cannot be split.

## Second review: code that the simulation does not cover

It read publishing without transactions, savepoints of runs, the off-heap cache and filters, the repair of a torn Raft tail and the
coordinators' backup.

### Fixed

**Lost output: `storeProgress` committed a failed publication.** It needs a stream with topics of both modes, or a switch to transactions.

1. A publication appends its progress record and its first batch in a transaction. `storeProgress` waits for the lock.
2. The second batch is refused or times out, and the publication throws.
3. Before the main loop has closed the writer, `storeProgress` sends its record with the same epoch and sequence 0. The broker
   acknowledges it as a duplicate, and `EndTxn` commits the publication's progress with only the first batch.
4. The next writer continues after that progress, without an error.

In the opposite order, a publication would commit its records with the older progress of a failed `storeProgress`, and they would be repeated.
Now a failure is recorded under the lock, and all later calls throw it. `doesNotCommitPartialTransactionWhenStoringProgressAfterFailedPublication`
runs the first order on a broker.

Four more sequences that repeated output or stopped the job are in [kafka-publishing.md](kafka-publishing.md#sequences-of-several-faults).

**A stale cell from the entry cache.**

1. The cache has a key's old cell under owner 5, and the active memtable has the new one.
2. A lookup reads the shard's `cacheVersion`, and its thread is descheduled.
3. The shard is a rarely read consumer, so the seal abandons owner 5. A flush or copy removes the memtable without updating the cache.
4. The lookup reads the view, which has no memtable, and finds the old cell under owner 5.

The lookup now compares the owner again after it has read the view. `readsCachedCellOnlyIfShardStillHasItsOwner` sets up the state of step 4; it runs no threads.

**A damaged base.** `savepoint create --base` checked only the sizes of the base's files, so damage passed to each successor. It now verifies each file before linking it.

**Two more, by reading.** With five replicas and `min.insync.replicas=2`, a stale in-sync set could confirm a former leader; the
set now counts only where that setting is 1. And a storage node deleted its backup of the coordinators before it wrote the next; it now
alternates between two files.

### Open risks

These follow from the code, and were not run.

| Effect | Sequence | Possible fix |
|---|---|---|

### Suspected, and found correct

- The high watermarks in a fenced writer's progress record: they are read before the record is sent, and a fenced writer cannot append it.
- A former writer's batch after a seal by its successor: the successor has published all committed records first, so it is a duplicate or out of order.
- Filter and index pages: they are unpublished before they are freed, and freed only after the current read epochs.
- Cached cells after an import or deletion: the new `Shard` has no owner, and no owner number is used twice.
- A run id that two savepoints use for different runs: it has a random 32-bit salt and a hash of the run's size.

## Third review: the changes after `6c0b491`

It read the publisher's pipelining and takeover, the alignment of added partitions, compressed and assisted savepoints, erasure, the table cache,
concurrent flushes, `RunComparison`, the scrub, the coordinators' backups, `ResponseUrgency`, variable-width numbers and parallel JSON parsing. It did not read
flow control, the exchange, certificate roles or the restore's scheduler.

### Fixed

| Problem | Fix | Test |
|---|---|---|
| P1: a savepoint or export forgot the former partition counts. Taken within 5.5 minutes of record timestamps after an addition, it gave a job that read a moved key's records in any order. | The manifest, the export's header and `FinishImport` have them. | `keepsOrderOfCardsThatMoveAfterRestoreAndImport` |
| `state erase` exited with 0 while an unfinished import or restore, which is a job of its own, kept the keys on the storage nodes. | It is refused. | `StoredStateIT` |
| Each commit queued one sync of the coordinators' backup. With syncs slower than checkpoints, the queue grew without bound, and so did the lag that the guarantees limit to 1 s. | Waiting changes share a sync. | `savesCommitsThatWaitForDiskWithOneSync` |
| The second review's lost output remained possible after an `Error`, until the process had halted, because only exceptions were recorded. | Errors are recorded too. | `LockedClientTest` |

### Open risks

These follow from the code, and were not run.

| Effect | Sequence | Possible fix |
|---|---|---|
| A key loses its order | A producer uses the new partition count within 0.5 s of the addition. The key moves to an old partition other than 0, whose reader has older metadata, while its former partition has a backlog. | Check the count after each partition's fetch, which costs a round trip. |
| The same | A new job reads a topic whose partitions were added before its first checkpoint. | An option that names the former counts |
| An added partition stalls, and with it the watermark | Its first record has a future Kafka timestamp, so it waits until all other partitions reach that time or are caught up at one checkpoint. Kafka's default permits one hour. | Limit the switch to the time at which the addition was noticed. |
| A replica's wrong merge is copied | `RunComparison` trusts dropped tombstones after four lookups, and a merge of equal inputs is not compared. | Compare all, at a device read each. |

### Suspected, and found correct

- Pipelined batches: any failure invalidates the position, so later acknowledgments confirm nothing, and a lookup waits until no batch is in flight.
- Cached tables are unpublished before their pages are freed, and each block is verified as after a read of the file.
- Two flush tasks never take the same shard, and a copy cannot replace a queued memtable.
- A response that is not urgent waits at most until the oldest read's timeout.
- An assistant that was taken for dead writes the same bytes as its successor, and the leader checks all file sizes last.
- A partition that waits for the alignment is not idle, because its end offset is ahead.
- Run files exist only in savepoint version 2, which 0.1.0 did not write. `ReleasedDataIT` passes.
