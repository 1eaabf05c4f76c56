# Scripts that CI never ran

`tests/repro` had 20,382 lines. A script for one bug needs minutes and real processes, so nobody ran it after the fix. Each of those below has a test of the same bug in CI, and was deleted.
Entries of this journal still name them; commit a5730274 has them. The tests were matched by each bug's entry, and not run against the former code again.

The randomized checkers stay, and so do the scripts without such a test. They still have several harnesses.

| Script | Test |
|---|---|
| `coordinator/late_backup_loses_commit.py` | `LateBackupScenarioTest.losesNoCommitIfOnlyLateNodeWasReachable` |
| `coordinator/late_nodes_lose_registration.py` | `LateBackupScenarioTest.keepsChangeOfClusterRecordThatOnlyTwoLateNodesHave` |
| `core/chained_job_with_many_tasks.py` | `BackpressureScenarioTest.raisesCreditWithinFewCheckpointsIfFewTasksOfChainedJobHavePartitions` |
| `core/clear_exceeds_heap.py` | `TaskMemoryTest.clearsCollectionWhoseKeysExceedQuarterOfHeap` |
| `core/commands_beside_lost_job.py` | `LostJobAnswersTest.reportsNoRestorationOfJobWithoutBackup` |
| `core/commands_during_restoration.py` | `RestorationAnswersScenarioTest.refusesRequestsWhileWaitingForLastHolder` |
| `core/commands_with_one_restored_job.py` | `LostJobAnswersTest.selectsNoJobBesideLostOne` |
| `core/finished_job_drops_added_input.py` | `StoredPositionTest.refusesFurtherInputOfFinishedOperatorThatDropsLateRecords` |
| `core/import_drops_ordered_records.py` | `TimerBurstOrderTest.countsOrderedRecordsThatWaitedBehindCleanupOfOtherKeyGroups` |
| `core/join_after_lower_watermark.py` | `WatermarkScenarioTest.joinsRestoredRecordsOfKeyThatHadRecordsUnderWrongWatermark` |
| `core/large_records_under_shared_lock.py` | `OutputBufferTest.doesNotBlockThreadWhoseLockHolderNeeds` |
| `core/late_record_passes_ordering.py` | `WatermarkScenarioTest.countsRecordAsLateThatFollowsLaterOneInBurst` |
| `core/lookup_during_restoration.py` | `RestorationAnswersScenarioTest.servesLookupsWhileReportsAreDelayed` |
| `core/pattern_after_lower_watermark.py` | `WatermarkScenarioTest.matchesTimelyRecordsAfterPartialMatchWithWrongTime` |
| `core/redeclared_ordering_loses_records.py` | `RemovedOperatorTest` |
| `core/rolling_export_from_release.py` | `ExportedRollingStatesTest.marksInputThatExpiredBeforeImportOfEarlierRelease` |
| `core/scrub_after_outage.py` | `ScrubTest.completesLongPassByComparingItsPostponedShardsInNextPass` |
| `core/skip_drops_record_of_other_input.py` | `SkipScenarioTest.skipsOnlyStoredRecordOfReplacedInput` |
| `core/upgrade_on_full_disk.py` | `DataDirectoryTest.raisesFormatVersionWithinExistingFiles` |
| `elastic/skip_keeps_committed_effect.py` | `LoggedRecordScenarioTest.refusesSkipOfRecordWithCommittedEffect` |
| `features/commands_after_release_crash.py` | `ReleasedFormatTest` |
| `inputs/boundary_topic_lacks_replicas.py` | `ReplicatedTopicTest.replicatesBoundariesToStoppedBrokerAndRefusesAdditionWithoutQuorum` |
| `inputs/bounded_addition_from_release.py` | `StoredPositionTest.admitsReleasedVersionOfBoundedSourceAfterAddition` |
| `inputs/bounded_source_omits_partition.py` | `StoredPositionTest.refusesNewVersionThatForgetsEndedPartition` |
| `inputs/bounded_topic_as_table.py` | `BoundedTableTest` |
| `inputs/client_ignores_timeout.py` | `GatewayClientTest` |
| `inputs/command_after_new_topic.py` | `ReplayPreparationTest` |
| `inputs/commands_after_bounded_addition.py` | `StoredPositionTest.continuesBoundedSourceWithAddedPartitionAfterSkip` |
| `inputs/deleted_rule_with_other_key_bytes.py` | `BroadcastScenarioTest.removesOnlyValueWithKeyBytesOfTombstone` |
| `inputs/elastic_job_after_deleted_topic.py` | `KafkaTopicsTest.addsDeletedTopicOfLastWorkers` |
| `inputs/grant_opens_other_operator.py` | `GatewayHttpTest.refusesGrantThatNamesStateAndOperator` |
| `inputs/hybrid_upgrade_ignores_offsets.py` | `StoredPositionTest.continuesStoredSourceAsOrderedHistoryBeforeLiveStartOffset` |
| `inputs/hybrid_upgrade_reorders_files.py` | `StoredPositionTest.continuesStoredSourceAsOrderedHistoryBeforeLiveStartOffset` |
| `inputs/mirror_backfill_of_expired_skip.py` | `OffsetTranslationTest.boundsPassedSkipUnlessRecordHasExpiredInMirror` |
| `inputs/mirror_drops_pending_skip.py` | `OffsetTranslationTest.refusesPendingSkipWithoutFingerprint` |
| `inputs/mirror_drops_skip_of_equal_record.py` | `OffsetTranslationTest.keepsSkipOfRecordThatEqualsItsPredecessor` |
| `inputs/nested_pattern_names.py` | `KafkaTopicsTest.addsDeletedTopicToPatternWithLongestName` |
| `inputs/second_run_beside_file_consumer.py` | `JsonLinesSinkTest.refusesOtherRunAfterReaderHasRemovedFiles` |
| `inputs/worker_restart_after_changed_topics.py` | `KafkaTopicsTest.omitsTopicThatRunningWorkersLack` |
| `inputs/wrapper_hides_forgotten_partition.py` | `BoundedTopicTest.marksPartitionWithoutEndOffsetBehindWrapperThatDropsRanges` |
| `listed/mirror_duplicates_pass_restore.py` | `OffsetFingerprintsTest.refusesOnlyDuplicatesThatJobWouldRead` |
| `operator/commands_with_one_storage_node.py` | `JobBackupTest.failsToConfirmPinWithOneReplica` |
| `operator/data_from_release.py` | `ReleasedDataIT` |
| `operator/discarded_import_refuses_new_job.py` | `PublisherTest.ignoresOnlyClaimOfImportThatOtherClusterHasDiscarded` |
| `operator/erasure_beside_unpublished_output.py` | `LogReplayerTest` |
| `operator/erasure_of_related_jobs.py` | `SavepointRegistryTest.listsNoSavepointOfReplacedInstanceForItsShadow` |
| `operator/erasure_of_shared_predecessor.py` | `SavepointRegistryTest.sharesSavepointOfDeletedJobWithLaterJobThatContinuesItUnderItsName` |
| `operator/erasure_skips_savepoint_of_copy.py` | `StoredStateIT.erasesFromSavepointThatOriginalHasWrittenAfterCopy` |
| `operator/erasure_stays_incomplete.py` | `StoredStateIT.completesErasureOfRestoreWithRewriteOfItsSavepoint` |
| `operator/erasure_waits_for_aborted_epochs.py` | `PurgeTest.deletesLogWithAbortedEpochsAboveTheLastCommit` |
| `operator/full_backup_disk_blocks_schedule.py` | `SavepointDirectoryTest.deletesOnlyOutdatedRunsOfEarlierAttemptBeforeItCopies` |
| `operator/import_gets_other_jobs_ttl.py` | `JobSelectionTest` |
| `operator/import_reuses_other_file.py` | `ExportRoundTripTest.keepsNoWorkOfOtherFileWithSameNameSizeAndTime` |
| `operator/mirror_drops_skip_of_expired_record.py` | `OffsetTranslationTest.translatesSkipOfExpiredRecordWithFingerprintOfEarlierSavepoint` |
| `operator/other_job_gets_configured_arguments.py` | `JobSelectionTest` |
| `operator/renamed_job_keeps_erased_key.py` | `SavepointRegistryTest.listsSavepointOfDeletedJobButNotOfLaterJobWithItsName` |
| `operator/second_job_ends_schedule.py` | `UpgradeIT.runsEachJobWithOnlyItsOwnVersionAndArguments` |
| `operator/stopped_further_job_refuses_commands.py` | `LocalClusterTest.keepsArgumentsOfJobWithoutWorkers` |
