# What the code assumes about its dependencies

Each assumption was taken from Keylane's code and then read against the published source jars of Kafka 4.4.0 (client
and broker) and Ratis 3.3.0. The file system rows compare the order of calls
with the rules of POSIX and Linux; the kernel's source was not read.

The two Kafka sections describe `KafkaProducer` and `KafkaConsumer`, which now only the progress reader uses. The batch
clients that replaced them have their assumptions in [kafka-batches.md](kafka-batches.md).

## Kafka producer and transactions

| Assumption | Source | Verdict |
|---|---|---|
| The future of `send` can be ignored, because the commit throws if any send failed. | `KafkaProducer.doSend` and `TransactionManager.handleFailedBatch` both call `maybeTransitionToErrorState`; `beginCommit` calls `maybeFailWithError`. | Holds, also for an error before the record is queued. |
| `EndTxn` follows all batches. | `TransactionManager.nextRequest` | Holds. |
| A `TimeoutException` from the commit means only that the wait ended, and a second call waits for the same commit. | `handleCachedTransactionRequestResult`, `TransactionalRequestResult.await` | Holds. An expired batch becomes a `TransactionAbortableException`, so it is not retried as a timeout. |
| `initTransactions` returns after the former transaction has ended. | `TransactionCoordinator.prepareInitProducerIdTransit` answers `CONCURRENT_TRANSACTIONS` in both `PREPARE` states. | Holds for the coordinator's state. A marker can still be missing: see [chaos.md](chaos.md). |
| A fenced producer cannot append. | `UnifiedLog.maybeStartTransactionVerification`, `ProducerAppendInfo.checkProducerEpoch` | Holds. |
| A batch above `max.message.bytes` is split until it fits, though `batch.size` is larger. | `Sender.completeBatch`; `RecordAccumulator.splitAndReenqueue` halves a batch that was split before. | Holds (`publishesEveryRecordThatPassesSizeCheck`). |
| Running out of producer epochs is transparent. Each transaction takes one, so at 10 per second this happens every 55 minutes. | Run, not read: 33,500 transactions on one producer. | Holds. The producer id changed, all 100,501 records arrived once and in order, and a takeover afterwards read the progress. |
| The partition of a key is `toPositive(murmur2(key)) % count`. | `BuiltInPartitioner.partitionForKey` | Holds (`KeyGroupsTest`). |

### The warnings `CONCURRENT_TRANSACTIONS` and `OUT_OF_ORDER_SEQUENCE_NUMBER`

They are harmless. A commit returns before its markers are written, and the next transaction starts at once. The broker
retries adding the partition for 100 ms (`ReplicaManager.maybeRetryOnConcurrentTransactions`) and then returns the first
error. A second batch that was already in flight gets the second error, since its sequence number is not the expected one.

The danger would be a broker that accepts that second batch. `ProducerAppendInfo.checkSequence` requires sequence 0 for
a new epoch and, under transaction version 2, for an unknown producer too. `TransactionManager.canRetry` repeats a batch
that is not the next in sequence, and anything else fails the transaction. `ConcurrentTransactionsTest` turns the
broker's retries off, publishes until the broker has returned both errors, and finds each record once and in order.

## Kafka consumer

| Assumption | Source | Verdict |
|---|---|---|
| `ConsumerRecords.nextOffsets` lists each partition that has records. | `ClassicKafkaConsumer.poll` returns what `interceptors.onConsume` returns; the deprecated constructor of `ConsumerRecords` leaves the map empty. | **Wrong** with such an interceptor: the fetcher dropped all records without an error. It now takes the union of both sets of partitions (`readsRecordsWhenInterceptorOmitsNextOffsets`). |
| The next offset passes markers and aborted records, also in a poll without records. | `CompletedFetch.nextFetchedRecord`, `FetchCollector.fetchRecords` | Holds. |
| With `auto.offset.reset=none`, a deleted offset throws. | `FetchCollector`, on `OFFSET_OUT_OF_RANGE` | Holds. |
| A deserializer instance is told of each metadata update, which is when a recreated topic can first be read. | `ClassicKafkaConsumer` constructor; `Metadata.update` and `updatePartitionLeadership` | Holds. |
| `endOffsets` under `read_uncommitted` is the high watermark, and never an old one after a leader change. | `Partition.fetchOffsetForTimestamp` answers `OFFSET_NOT_AVAILABLE` until the new leader has caught up. | Holds. |
| Compaction keeps the last committed progress record when an aborted one follows it. | `Cleaner` skips aborted batches when it builds its offset map. | Holds. |
| A truncated input log is noticed. | The fetcher calls `seek` without a leader epoch, because checkpoints store none. | **In part.** After a restore, a log that an unclean election truncated and that has grown past the offset again is read without an error. Input topics must not allow unclean elections. |

## Ratis

| Assumption | Source | Verdict |
|---|---|---|
| A follower answers an append after fsync. | `RaftServerImpl.appendEntriesAsync` waits for the append; `SegmentedRaftLogWorker.flushIfNecessary`; `BufferedWriteChannel.flush` | Holds with unsafe and asynchronous flushes off. |
| A vote and its term are stored before the reply. | `RaftServerImpl.requestVote` calls `persistMetadata`. | The file is synced, its rename is not. The restart rule covers a lost vote. |
| A vote from an empty log is ignored, unless the reply has no last entry. | `LeaderElection.nonEmptyLog` | Holds. It is a compatibility path for old peers, so check it at each upgrade (`keepsCommandsWhenTwoDisksAreEmpty`). |
| The leader keeps returning to `matchIndex + 1`, and `setSnapshotIndex` lowers that. | `LogAppenderBase.getNextIndexForInconsistency`, `FollowerInfoImpl.setSnapshotIndex` | Holds. |
| `notifyLeaderReady` runs on the applying thread, after all entries of earlier terms. | `RaftServerImpl.applyLogToStateMachine`, `LeaderStateImpl.checkReady` | Holds. |
| `takeSnapshot` runs on that thread, after all started applies. | `StateMachineUpdater.takeSnapshot` | Holds. |
| A snapshot is durable when `AtomicFileOutputStream` is closed. | `close` syncs the file and renames it; `StateMachineUpdater.takeSnapshot` then purges the log. | **Wrong:** nothing syncs the directory. The state machine now does. No test covers this, since none can drop a rename on a real file system. `SnapshotManager` does not sync a snapshot that it installs from the leader; after a power loss, the checksum detects a damaged one, and the log is copied from a peer. |
| Nothing is applied between the server's start and the delivery of the loaded snapshot. | `RaftServerImpl.start` always starts as a follower, and the channel opens afterwards. | Holds with peers. A lone coordinator relies on its election timeout of at least 200 ms. |
| The server closes itself after a pause of 60 s unless configured otherwise. | `RaftServerProxy.handleJvmPause` | Holds; the threshold is raised. |

## File system

| Assumption | Code | Verdict |
|---|---|---|
| `fdatasync` covers an appended file's size, and a new file needs a sync of its directory. | `LogWriter.writeBuffer` syncs the file, then the directory, before the first acknowledgment. | Holds. |
| An fsync through one descriptor covers direct writes through another, and an appending write follows them. | `FileDisk.appendBytes` writes each block in one way only, on one thread, and then syncs. | Holds: the size and the sync belong to the inode. |
| After a failed fsync, Linux may drop the pages and report success next time. | `LogWriter` truncates and writes again. The store stops, and its manifest does not name the unsynced extents. | Holds. |
| Bytes that a killed process left in the page cache are not durable. | `LogRecovery` syncs the last file and the directory; `FileStoreDisk` syncs its directory on opening. | Holds. Earlier log files were synced before the next one began. |
| A rename is atomic, and durable after a directory sync. | `Committer`: sync the data, write and sync `manifest.tmp`, rename, sync the directory, and only then free extents. | Holds. |
| A torn write damages no neighbor. | Store extents are whole 4 KiB pages. The log appends within a page that holds acknowledged bytes, which are rewritten unchanged. | Holds if a sector write is atomic. Otherwise checksums detect it and peers repair it. |
| Old contents of a reused extent are never taken for data. | Checksums are salted per run and offset; log headers cover the file name and offset. | Holds. |
| A new directory is durable. | `PrivateFiles.createDirectory` synced only the last parent of a nested path. | Now syncs each one that it creates. |
