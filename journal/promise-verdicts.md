# Verdicts on weakened promises and caveats

A model's comparison of the manuals of 0.2.0 and 0.4.0 listed 28 promises that were weakened or dropped, and 35 caveats. Another model judged each from the code, tests and manual after the fixes for 0.5.0. The ids are those of that list.

- **Restored:** it holds, and the manual says so again. Most had only been lost when the manual was shortened. A test that is marked with + is new.
- **Fixed:** a fix after 0.4.0 has removed the cause. **Open** names what remains, among the [known issues](../README.md#known-issues).
- **Impossible:** no fix exists, for the stated reason.
- **Kept:** a change is possible, but would be a feature, or would break a stronger promise.

## Promises

| Id | Promise of 0.2.0 | Verdict | Test |
|---|---|---|---|
| C5 | A reported checkpoint never disappears, and offsets never decrease. | **Fixed** by [control-2](bugs/control-2-election-confirms-commit-without-backup.md) and [trace-3](bugs/trace-3-checkpoint-list-lost-with-log.md), and restored. **Open:** state-2. | `CoordinatorLossScenarioTest.reportsOnlyCheckpointWithBackupInStatusOfNewLeader`, `CheckpointLedgerTest.reportsDecreasingOffset` |
| C6 | Output is visible once, also across a recreated topic. | **Impossible:** the deletion removes the only evidence of whether the open transaction's records were visible. Dropping them could lose output. | `RecreatedOutputTest.repeatsOpenTransactionUnlessNewTopicHasItsRecords` |
| C4 | A checkpoint equals the input up to its offsets. | Holds by default. Elastic: **fixed** for exports, `state get` and lookups. | `LoggedRecordScenarioTest` |
| C18 | A burst of large values costs one restart. | **Fixed** for large windows. **Open:** known-39, record-2 and trace-2. | `LargeRecordScenarioTest`, `PointReadLimitTest` |
| K9 | Moved keys keep their order across an unplanned addition. | **Impossible:** Kafka [records no order](bugs/eventtime-1-moved-keys.md) between partitions, and the former rule was false. A planned addition is exact. | `RecordMergerTest` |
| K8 | Added input partitions stop the watermark at once. | **Restored** | `AddedPartitionTest.holdsWatermarkWhileSourceHasUnreadPartition`, `KafkaSourceTest.reportsAddedPartitionBeforeLaterRecords` |
| K16 | The job stops if Kafka loses output. | Holds while Kafka has evidence. **Impossible** afterwards: a lost record then [equals a compacted one](bugs/kafka-9-compacted-output-on-new-replica.md). | `ReplicatedTopicTest.findsLossOfAllRecordsOfProducerAfterOthersHaveRefilledLog` |
| K7, K4 | Lost input stops the job after a restart too; a failed broker causes no false error. | **Restored** | `ReplicatedTopicTest.stopsWhenUncleanElectionTruncatesInput`, `ReplicatedTopicTest.followsLeaderThroughFailureAndReassignment`, `KafkaSourceTest.stopsWhenTopicWasRecreatedBeforeRestore` |
| K11 | All workers adopt added output partitions at one checkpoint. | **Restored** | `KafkaSinkTest.usesAddedPartitionsOnlyForRecordsEncodedAfterAttemptHasSetThem` |
| K6, K17 | Offsets are copied each second; the refused properties are listed. | **Restored** | `OffsetCopyScenarioTest`+, `KafkaClusterTest.refusesUnsafeOrInvalidProperty` |
| BK7 | After a restore, the original can never publish. | Holds with a shared destination. **Impossible** [without one](bugs/broker-5-restore-with-other-progress-topic.md): the two jobs then read no common record. | `ImportGuardTest.retiresJobOfOtherClusterThatImportContinuesExactly` |
| BK9 | A refused restore leaves the original untouched. | **Restored.** A discarded one is **fixed** (listed-9). | `OutputSuccessionTest.leavesOriginalUntouchedByShadowOrRefusedRestore`, `FailedRestoreIT` |
| BK4, BK5 | `--base` replaces damaged files; another replica replaces one that sends damaged data. | **Fixed** for S3; **restored** | `SavepointSeriesTest.replacesDamagedObjectOfBase`, `RunFileTest.continuesWithOtherReplicaAfterDamagedPart`+ |
| BK19 | An erasure takes one checkpoint. | **Impossible** for any count of keys, since a checkpoint's size is bounded. The job pauses for all of them, and exit code 0 still covers each key. Logged elastic records are **fixed**. | `StoredStateIT`, `RandomErasureIT` |
| BK1, BK10, BK13, BK15, BK20 | Progress every 2 s; a restore writes nothing to the savepoint; an import has bounded memory, and names file and line without the data; an unmatched key is named by its line. | **Restored.** One run imported 923 MB with a heap of 256 MiB; no test bounds that memory. | `ProgressReporterTest`+, `ReleasedDataIT.loadsStateIntoNewCluster`+, `ExportRoundTripTest.reportsFileLineAndCauseWithoutData`, `StoredStateIT.importsEvolvesAndErasesState` |
| A26 | Any exception becomes a dead letter. | **Impossible** together with P1: an outage's exception would discard valid records. A predicate restores it for a job that wants that. | `ServiceResponseTest` |
| A24 | Timer output is never late for a chained operator. | Holds for timers above the watermark. **Impossible** for past ones without a declared delay: the consumer's watermark has passed before the function sets them. | `WatermarkScenarioTest.lowersWatermarkOfChainedWindowByOutputDelay` |
| A3, A6 | A read and a next page see the record's own writes. | **Restored** | `TaskStateTest.readsOwnWritesThatPrecedeTheRequest`, `TaskCollectionTest.showsWritesSincePreviousPageInNextOne`+ |
| A5, A12, A15, A22, A30 | Speculative exceptions are discarded; a deleted timer never fires; a dead letter of two inputs holds an `Either`; a timeout starts with the call and cancels it; malformed UTF-8 is refused. | **Restored** | `TaskStateTest.discardsExceptionsOfSpeculativeRuns`+, `TaskPropertyTest`, `DeadLetterTest.holdsEitherInDeadLetterOfTwoInputs`+, `TaskCallTest.limitsConcurrencyAndStartsTimeoutWithCall`, `FormatEvolutionTest.refusesMalformedUtf8InAField`+ |
| IO13 | Changed input files stop the job. | Holds until the source has ended. **Kept** afterwards: the results are those of the checked files, and watching them would be a feature. | `JsonLinesSourceTest.refusesChangeOfAnotherFileBeforeTheLastRecord` |
| IO3 | `""` for a `UUID` is refused. | **Restored** | `ExactBindingTest.refusesValueThatWouldChange` |
| CL17 | `skip` removes a record's effect from all operators. | Holds by default. Elastic: **fixed**; a partly applied record is [refused](bugs/known4-16-half-applied-skip.md). | `SkipScenarioTest`, `LoggedRecordScenarioTest.refusesSkipOfRecordWithCommittedEffect` |
| R10 | A worker below 40% of the median speed is excluded. | **Kept:** that rule [restarted the job every 10 s](slow-worker-handovers.md) on busy machines. It affects no answer. | `WorkerSpeedsTest.excludesSlowWorkerOnlyIfSlowestRemainingOneIsClearlyFaster` |
| S6 | Only a shard without a quorum exceeds `storage.repair-rate`. | **Impossible** together with P5: the repair of a job that writes faster than the rate would never end. | `LogRepairRateTest.limitsRepairToRateAndStillOvertakesFasterJob` |
| S20, S21 | The off-heap cache stops growing below 8% of available memory; a refused native call is logged. | **Restored.** The tests cover the decisions, but not the 8% or the log line, which were read. | `PagePoolTest`+, `BatchedReadsTest.leavesReadsToDiskIfNativeCallFails`+ |
| T1 to T15 | Time limits are guarantees. | **Impossible** on any machine, since they need idle cores. They stay requirements of the chaos cases. **Open:** known-33. | `keylane chaos --cases` |
| T4, T9, T10, T13 | The p99 recovers; no shard moves and no new attempt; SIGTERM gets a last checkpoint. | **Restored** as such requirements. The cases had never stopped checking them. | The same; not run for this entry |
| T16 | A healed partition reconnects within about 1 s; a job on a limited link catches up. | **Restored** | `ChannelTransportTest.discardsStaleHeartbeatsAndReconnectsSoonAfterPartition`, `BandwidthScenarioTest` |

## Caveats

| Id | Caveat | Verdict |
|---|---|---|
| V1 | A second lost replica loses state. | **Impossible:** [no copy remains](bugs/known-6-loss-of-all-copies.md). The job stops. |
| V2 | Commits continue without backups after 3 s. | **Fixed:** `CoordinatorLossScenarioTest.announcesNothingDuringLongOutageOfBackupsAndThenContinues`. **Open:** state-2. |
| V24 | A bit that changes in a replica's memory can be served. | **Kept** as an assumption: the manual requires ECC. A fix needs a new read path, and [an attempt failed](bugs/known-1-wrong-run-reaches-all-replicas.md#open-reads). |
| V4 | `read_uncommitted` consumers can see duplicates. | **Impossible** on a topic with Kafka's defaults: [aborted batches stay in its log](bugs/known-27-uncommitted-readers.md). |
| V64 | A recreated output topic can repeat a transaction. | **Impossible,** as C6 |
| V5 | Output that Kafka loses can go unnoticed; one broker is not checked for replication. | **Impossible,** as K16. One broker cannot replicate. |
| V65 | Another progress topic or job name, or lowered offsets, repeat output. | **Impossible,** as BK7. Such a job [equals a new one](bugs/known-10-output-claims.md) that may share the topic. |
| V66 | A restore on another Kafka cluster cannot block the original; `--source-offsets` is unchecked. | The first is **impossible,** as BK7. The second is **fixed** where the savepoint has a hash: `OffsetTranslationTest.refusesExplicitOffsetThatContradictsFingerprint`. |
| V12 | An unplanned addition can reverse a key. | **Impossible,** as K9 |
| V67 | A new job can miss a former addition; a producer can keep the former count. | **Fixed:** a job without evidence merges, and workers sample for such a producer. Records outside the samples are [**impossible**](bugs/listed-3-producer-keeps-former-count.md) to judge in general. |
| V14 | A split key, independent files and `connect` have no order. | **Impossible:** their input has none. `orderByEventTime` defines one. |
| V68 | A broker's slow clock changes a replay's rules; savepoints have no rules. | **Impossible** without a common clock, and counted: `BroadcastScenarioTest.countsUpdateOfBrokerWithWrongClock`. A copy of the rules would be a feature; a replaced topic is now refused. |
| V69 | Compaction replaces a valid rule with an invalid one. | **Fixed:** the read throws. `BroadcastScenarioTest.refusesKeyWhoseValueCompactionHasReplacedWithInvalidRecord` |
| V70 | A rolling state is complete too early. | **Fixed:** `RollingScenarioTest`. **Open:** rolling-1, for exports of 0.4.0. |
| V71 | Late records are dropped, or run out of order. | **Impossible:** published results and bounded state need a last time. Each is counted: `WindowLatenessTest`. |
| V72 | The offsets and filters of a hybrid source or backfill are unchecked. | Missing offsets and an overlap with unread input are refused (`BackfillTest`), and a forgotten end offset is **fixed** ([verdict-1](bugs/verdict-1-forgotten-end-offset.md)). The rest is **impossible:** a history's rows have no offsets, and filters are code. |
| V73 | A topic that matches a pattern is unread until a restart. | **Kept:** a graph that changes while it runs would be a feature. The job then reads the topic from its start: `KafkaTopicsTest`. |
| V22 | Wrong times fire timers and expire state. | **Impossible:** [there is no other time](bugs/ledger-1-corrected-clock.md). A record far ahead of the clock moves no watermark. |
| V74 | Past timers make chained output late. | **Impossible,** as A24 |
| V19 | A predicate or a JSON deserializer discards valid records in an outage. | The deserializer is **fixed:** `ServiceResponseTest.discardsRecordOnlyIfFormatRefusesItsOwnBytes`. A predicate is the job's own declaration. |
| V48 | A misspelled optional field is null; sets collapse; CSV cells are trimmed; serdes are unchecked. | The field is **impossible:** it [equals valid input](bugs/known-28-misspelled-fields-and-malformed-text.md), and so is checking a serde's code. The others are **kept:** the job has declared a set, and a quoted cell keeps its spaces. |
| V44 | Impure bodies and changed records are the author's responsibility. | **Impossible** to decide for any code. The harness reports the common cases: `PurityCheckTest`. |
| V51 | A changed TTL function is undetected; a longer TTL delays reclaiming. | [**Impossible**](bugs/known-11-undetectable-changes.md) to detect. The delay costs only space: `LongerTtlTest`. |
| V23 | A confirmed rename of a source reads from the start. | **Kept:** it is refused until the operator confirms that: `ImportedOffsetValidatorTest.refusesRenamedSourceUnlessRemovalIsConfirmed`. |
| V75 | Data of earlier releases has limits. | **Impossible:** [those releases](../CHANGELOG.md#data-of-earlier-releases) stored too little. |
| V76 | Edits of an export can lose data. | **Impossible:** [each equals a wanted edit](bugs/listed-13-export-checksum.md), and none is a default. `entry_checksum` now covers the keys, but not the values that `jq` 1.6 rounds. |
| V77 | A returning worker resumes a stopped job. | **Fixed:** `FormerWorkerScenarioTest.staysStoppedWhenUnassignedProcessReturns` |
| V78 | Elastic: skipped records keep effects; logged records recreate erased keys. | Both are **fixed**; a skip keeps effects only on request. |
| V79 | A lookup can be 1 s older than an earlier one. | **Kept:** each answer is exact for the checkpoint that it names, and `min_checkpoint` orders them. Otherwise each lookup would need the leader. |
| V56 | An erasure does not reach copies, exports, other jobs or unnamed maps; key arguments are visible. | **Impossible** for data that the cluster does not know. Renamed, restored and backfilled state is **fixed**. `--keys-file` avoids arguments. |
| V55 | Savepoints are unencrypted by default; work directories and temporary files are plaintext. | The last two are **fixed:** `SavepointExporterTest.encryptsWorkDirectoryOfImportIfSavepointIsEncrypted`, `TemporaryStoreTest`. The default is **impossible** without a key that outlives the cluster; only the owner can read a savepoint. |
| V80 | An increment keeps a rotated data key, and S3 damage. | **Fixed:** `ManifestEnvelopeTest.opensNoRunWithFormerKeyAfterRotation`, and as BK4. Hard links are verified when they are made. |
| V59 | Roles are coarse; a gateway's directory opens admin ports. | The ports are **fixed:** `NodeProcessTest.permitsAdminRoutesByRoleOfCertificate`. Roles per job would be a feature. `init` issues no directory for another machine without a role. |
| V60 | No revocation, host name check, connection limit or encrypted data directory; local clusters inject faults. | The limit is **fixed:** `NodeProcessTest.closesOldestUnauthenticatedConnection`. The others are **kept:** they would be features, peers must prove `cluster.secret`, and an injection needs the admin key. |
| V61 | Some messages are always shown; logs of 0.2.0 can hold values. | Arguments are **fixed:** `WorkerRoleTest.hidesTransformedArgumentInError`. A `ConnectorException` is the connector's declared message for the operator. Old logs are **impossible** to change. |
