# Simulation

## Problem

P1 to P5 must hold for every interleaving of faults, and the engine's results depend on choices that it is free to make:
how partitions interleave, and when the effective watermark advances.

## The model

| Option | Verdict |
|---|---|
| Compare with one sequential run of the input | Rejected. It allows one partition only, and no job that sees the watermark or a TTL. |
| Record the engine's decisions through a hook | Rejected. The model would trust the code that it checks. |
| Each output names its record or timer and its watermark; the model checks that order and then interprets it | Chosen. It needs no hook, and the task test and the cluster test share it. |

Planted bugs are text changes to production source, compiled into a separate class loader. Wrappers and rewritten
messages cannot express a wrong eviction rule, and switches would stay in production code.

## Bugs found

The task test found none in 1,500 seeds. It fails in 100, 41, 27 and 5 of 100 seeds when, respectively, a timer fires
1 ms early, the read floor is dropped, timer changes are dropped during a scan, or the key group's watermark is ignored
after rescaling. The cluster test found no wrong answer, but these failures:

| Failure | Cause | Fix | Regression test |
|---|---|---|---|
| The job stalled for good with one current replica of a shard (1 of 30,000 seeds). | A snapshot offer that arrived after two failed segment requests was taken for a failed snapshot, and forgotten. With two peers, each later offer arrived at the same count. | The choice of a snapshot is a field, no longer derived from the count. | `copiesSnapshotFromLastCurrentReplicaAfterOtherPeersHaveFailed` |
| A worker crashed on a task without a key group (1 of 200). | A new leader counted 0 tasks for a worker that it knew only from the attempt, and admitted a surplus worker. | The session takes the count from the attempt. | `countsTasksOfWorkersThatHaveNotRegisteredWithNewLeader` |
| A replica never acknowledged again, while the status showed it as healthy (7 of 200). | Repair stopped at the overdue commit, and the live segments after the gap had been evicted from the orphan buffer. | Repair continues to the end of the peer's log. | `rejoinsLiveSegmentsThatExceedOrphanBudget` |
| Two such replicas made each checkpoint wait for resent segments (1 of 1,000). | An evicted orphan left no trace, so repair began only when its commit was overdue. | Eviction marks the shard for repair. | None of its own |
| A replica alternated between repair and refusal (7 of about 6,000). | A repair page filled the backlog, so the next live segment was refused and opened a new gap. | Repair uses half of the backlog. | None of its own |

The last three needed budgets far below the defaults, and the fixes did not cover all such budgets: a replica could
still follow only through repair, about one epoch behind. Letting the peer wait for its fsync before it answers did not
help, and was removed. The random configurations were then narrowed, which was wrong, because it hid the failures below.

## Small storage budgets

The earlier ranges had not been committed, so the orphan buffer, backlog, repair page and log file are now each drawn from
0 or 1 byte up. With these, 27 of 2,000 seeds failed, all because a replica never acknowledged again.

| Cause | Fix | Failed seeds without this fix only |
|---|---|---|
| A page of one record per round trip and fsync is slower than the live segments. | A page has 8 epochs if they fit in 8 MiB. | Not run alone. Without it and the next fix: 28 of 2,000 |
| With a file per record, each record needs its own fsync, so a replica cannot catch up. | A file takes records until its first fsync. | 1 of 2,000 |
| The orphan buffer evicted the epoch that would have joined the chain. | It always holds one segment per shard. | 1 of 2,000 |
| A full backlog refused live segments, also the orphans that repair had just connected. | They wait in the orphan buffer. | 8 of 20,000, against 1 of 20,000 with it |
| A snapshot outlasted its lease of 8 times the log size, and started again for ever. | A lease holds at least 1 GiB. | 6 of 40,000 without this and the next fix |
| Live segments of other shards kept the backlog above half, so repair hardly ever started. | Repair may always have one page in the backlog. | See above; at least one of the six |

Each row was measured before the last two fixes existed. `SmallBudgetTest` and
`RepairTest.copiesEachSnapshotOnceWhenCopyOutlastsConfiguredLogSize` have one test per row, which fails without its fix.

Seeds 0 to 99,999 then passed, but seed 159,850 did not. The 8 epochs were counted from the lowest requested tip, whose
records came much later in the peer's log, so each page had one record again. They now count from the page's first record.

Wrong guesses: the orphan buffer and the backlog were taken for the main causes, but fixing both changed nothing (28 of
2,000). The wait for the backlog then seemed unnecessary after 2,000 seeds and was removed, until 20,000 seeds disagreed.
The last two causes are not limited to the simulation: the smallest log settings allowed a lease of 16 MiB, and a saturated
disk fills any backlog. One limit remains by design: a replica whose disk or link is slower than the job's writes never
catches up, because the job does not wait for its third replica.

## A move that replaced a working replica

Seed 81,325 stalled for good. A shard was moving off a paused node, whose learner was then lost, as was another replica
about 250 ms later. The paused node had returned, but a new leader finished the joint move before it had noticed either loss.
That deleted a working replica and left one of three. No data was lost. Now a returning node also cancels a joint move
(`ShardMoveTest.cancelsJointMovesWhenNodeReturns`). If two replicas of a shard do vanish, the job still waits until one of
them is started again, on an empty disk if need be.

## Fencing in storage has no planted bug

With `KnownProgress.isFenced` always false, 2,000 of 2,000 seeds pass. No promise depends on it:

- The coordinators' log accepts `CompleteCheckpoint` only for the current attempt, and storage learns of an attempt only
  after its start is in that log. So nothing that a replaced worker stages or reads afterwards is ever committed.
- A replica applies a segment only if its whole identifier (attempt, epoch) is committed. An old attempt's segment cannot
  displace a newer one, since a chain only accepts identifiers after its tip.
- A replaced worker may read newer state, but it publishes only committed outboxes, and the destination fences its streams.
  Skipping that fencing is a planted bug, and is detected.

Storage fencing saves the log space and the reads that a replaced worker would use.
`StagingTest.fencesEarlierAttemptAcrossRestart` tests it directly.

## Weaknesses that the planted bugs exposed

| Planted bug | At first | Change | Afterwards |
|---|---|---|---|
| Acknowledge before fsync | 0 of 1,000 seeds: an fsync took microseconds | Sync delays up to 20 ms, faults directly after commits, crashes between disk writes | 4 of 200, as a stall |
| The same | | Each acknowledgment requires an fsync since the checkpoint was staged | The first seeds |
| A replaced worker ignores a newer progress record | 0 of 1,000 | A fault that pauses a worker and hides the coordinators from it | Still 0 of 400 |

The last needs a pause between an assignment and the opening of the stream. It has a scripted test,
`publishesNothingWhenReplacedWorkerOpensItsStreamLate`, which fails with that bug.

## Cost

The first version ran up to 7.7 million events for one seed, because a one-byte budget allows one record per checkpoint
and the backlog took minutes of virtual time to drain. Input now pauses while 20 offsets are unread, which brought the
median to about 30,000 events.

After the fixes, seeds 0 to 49,999 passed in 326 s on six threads. The 1,000 seeds of CI and the replay test took 71 s
on two cores. Both ran on a heavily loaded machine.

## Fresh seeds after the data path was rebuilt

A quarter of the seeds, those divisible by 4, used the production store.

At 67a419c, 37 of at least 51,000 failed: 15 on copied runs without live TTL entries, 13 on an exception in the orphan eviction, one on a
processing-time timer, and eight on P5. The first three kinds are fixed, and three of the eight.

At 2fffe0f, 5 of 46,186 failed, all on P5, none with a wrong result. These and five of the earlier ones had seven causes:

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 226005393, 82006300 | Epochs drain one after another, but time out together. All but the last of 16 open epochs were declined, and a declined one is never committed, so a slow job committed once per 16 drains. | While a worker drains, no two consecutive epochs are declined. | `completesEverySecondEpochWhenEachDrainExceedsTimeout` |
| 226000964, 224000612, 225007728 | The handover of a rebalance timed out and discarded the open epochs. The next attempt ran the same records, and was rebalanced again. | A rebalance has no timeout. | `rebalancesWithoutDiscardingEpochsThatDrainSlowly` |
| 82002124 | Each scan of a sequence went to a dead replica first. Its misses decayed between two requests, and each request outlasted the probe interval. | Misses decay only after a hit, and a probe that times out starts a new interval. | `avoidsFaultyNodeAtLowRequestRate`, for the first part |
| 226012988 | An import was placed on a node that had died 150 ms earlier, so the next loss was its second. Seed 303012018 later did the same to a new job. | A first placement waits until each live node has reported again. | `placesNoImportOnNodeThatFailedJustBefore` |
| 82004122 | One epoch admitted 99 records that ran at 1.6 per second. | See [flow control](flow-control.md). | |
| 82007306, 83008676 | One replica never acknowledged again. | See [run-repair.md](run-repair.md#deleting-log-files). | |

226005393 and 225007728 no longer failed when they were replayed, so their rows rest on their logs. "Busy for 0%" in the second row looked like a
defect of the balancer, but simulated actions take no time, so the simulation sets the threshold to 0. 82002124 was first taken for a job that is only slow.

For the first row, committing a declined epoch would have been simplest, but a listed outcome must never change. A timeout that doubles
with each decline still declines nine epochs in a minute, starting from 100 ms.

## Later sweeps

| Commit | Seeds | Failures |
|---|---|---|
| 82f239b | 96,055 | Three restarts by flow control, which the checker now accepts. One chained job whose epochs kept doubling (415004220). |
| f3aeb78, fce7ae8 | 24,221 | Five crashes of the store on a negative lookup count, and one job on a dead node; both are fixed. |
| f4a0051e | 106,395 | None |
| 382871ff | 116,097 | **Twelve, of which one is open**, on a check that f4a0051e lacked: a replica refused a copied run as different. |

The twelve are 306008944, 306017508, 612003220, 612006060, 613009276, 614009476, 614009512, 614011364, 616010064, 617006400, 617007576 and 617012120. In eleven, one side
lacks an entry with a TTL, and in one a tombstone. In six, `RunComparison` had the initial watermark. In the first, the shard's committed watermark goes backward between attempts.
The replica keeps its own runs. Without that check, all twelve pass the model and the scrub.

Two were traced, and in both the refusal is false. In 306008944, merges dropped an entry with expiry time 210 at the committed watermark 429, and the comparison used -262. In 616010064, the figures are 647, 1,029 and 609.
The comparison's bound, `Shard.reclaimedExpiry`, is not stored: a restart or import resets it to the position's watermark, which a later attempt can lower. The comparison now also uses the highest watermark that its runs record. With that change alone, eleven pass; **614011364 is still open**.

## Changed tests

The changes to existing tests were read by someone other than their author, as a diff of removed assertions and limits. Three lose coverage:
the simulated network no longer duplicates or reorders messages, because channels exclude that; `ReleasedDataIT` ignores the times of session timers; and
the test of write hedges went with them.

## Faults that similar systems have had

| Kind of fault | Tests |
|---|---|
| A barrier passes before the drain | `RecoveryScenarioTest.hasOutputOfEachCoveredOffsetAfterKillDirectlyAfterCheckpointWithSlowReads` |
| A watermark overtakes timers | `CustomJobScenarioTest.passesWatermarkToChainedOperatorAfterOutputOfTimersWithSlowReads`, `TaskPropertyTest`, `RandomSimulationTest` (P4) |
| A watermark is handled twice | `TaskTimerTest.firesEachTimerOnceAfterOneWatermarkAndSilence` |
| Backpressure counts as idleness | `IdleSourceTest.doesNotCountTimeUnderBackpressure`, `CustomJobScenarioTest.firesNoTimerEarlyWhileStorageIsFrozenWithBacklog` |
| No drain at the end of input | `RecoveryScenarioTest.drainsLastRecordsOnStopWithSlowStorage`, `JobHarnessTest.firesTimersByEventTimeAndAtTheEndOfInput` |
| Restored timers bypass the key's order | `TaskTimerTest.firesRestoredTimersAfterSlowRecordsOfTheirKeys` |
| Deadlock or stack overflow at a limit | `CustomJobScenarioTest.firesHundredThousandTimersOfOneKeyWithFourReadsInFlight`, `TaskTimerTest.spreadsHundredThousandTimersOfOneKeyOverCheckpoints` |
| An epoch's count drifts | `TaskTimerTest.advancesWatermarkOverRecordsThatTouchNoStateEmitNothingOrAreFiltered` |
| A read misses the record's own write | `TaskPropertyTest` (all state types), `TaskStateTest.readsOwnWritesThatPrecedeTheRequest` |
| An encoded key is reused or ambiguous | `TaskStateTest.separatesEntriesWhoseKeysHaveEqualConcatenations` |
| Objects are shared or mutated | `TaskStateTest.isUnaffectedByMutationOfKeysAndValuesAfterTheyWerePassed` |
| The write and read paths disagree | `TaskStateTest.readsEachKindOfWrite` |
| TTL frees no space | `LsmResourceTest.diskUseLevelsOffWhenKeysWithShortTtlChurn`, `CustomJobScenarioTest.keepsStoreAndLogSizesLevelWhenKeysWithShortTtlChurn` |
| A completion notice is late | `StorageScenarioTest.readsCurrentStateFromReplicaThatMissedCommitNotices`, `ReadTest.answersNothingStaleWithoutCommitNotices` |
| A crash during recovery | `RecoveryScenarioTest.keepsStateAfterTwoMoreCrashesBeforeAnyCheckpoint` |
| A cache outlives ownership | `RecoveryScenarioTest.readsCurrentStateAfterKeysMoveToAnotherWorkerAndBack` |
| A former owner's write is delayed | `RecoveryScenarioTest.ignoresDelayedWritesOfReplacedWorker`, `KafkaSinkTest.fencesFormerWriter` |
| Reordering at full speed | `TaskStateTest.keepsKeyOrderWithoutStorageLatencyWhileBackpressureToggles` |
| Gaps between offsets | `KafkaSourceTest.advancesOverAbortedRecordsAndMarkers` |
| Retries escape backpressure | `StorageScenarioTest.waitsInBoundedMemoryWhileTwoReplicasAreDownAndResumesWithoutRestart` |
| An error is swallowed | `KafkaSinkTest.failsTransactionWhenBrokerIsDownPastDeliveryTimeout`, `OutputScenarioTest.losesNoOutputInLongDestinationOutage`, `RecoveryScenarioTest.restartsAfterErrorInCallback`, `TaskFailureTest.failsOnErrorDespiteDeadLetterPolicy` |
| An expired transaction loses output | `OutputScenarioTest.publishesOnceAfterKillBetweenCheckpointAndPublicationAndLongDowntime` |
| A commit is delayed or unanswered | `KafkaSinkTest.commitsOnceWhenResponseIsLost`, `KafkaSinkTest.ignoresCommitThatArrivesAfterTakeover`, `SequenceSinkTest.writesBatchOnceWhenItIsDelayedOrItsResponseIsLost`, `OutputScenarioTest.publishesOnceAfterAmbiguousCommit`, `StorageScenarioTest.appliesSegmentsOnceAfterHeldMessagesAreReleased` |
| An abandoned transaction blocks readers | `OutputScenarioTest.abortsOpenTransactionOfRemovedWorker` |
| "Latest" is resolved again on restore | `RecoveryScenarioTest.resolvesLatestOffsetsOnlyForNewJob`, `KafkaSourceTest.resumesAtStoredLatestOffset` |
| A checkpoint number is reused (by a job of the same name, or by a restore) | `OutputSuccessionTest`, `OperationsIT`, `OutputScenarioTest.skipsNoOutputOfJobThatIsCreatedAgainUnderItsName`, `KafkaSinkTest.findsOldProgressAndIgnoresOtherJobInstances` |
| Input is lost to retention | `KafkaSourceTest.stopsWhenOffsetsWereDeleted`, `KafkaSourceTest.stopsWhenTopicWasRecreatedBeforeRestore`, `KafkaSourceTest.stopsWhenTopicIsRecreatedWhileReading` |
