# An import from before an addition reversed moved keys (also merge-2)

**Found by** a model's independent test of the clients, before the release.

**Symptom.** A job with `startAtLatest()` imported offset 0 for a topic that had grown. 94 of 200 keys ran out of order.

**Cause.** The worker looked for misplaced keys at the source's start setting, which an import overrides. It also looked only at its own start, so `state import --replace` after an addition had the same effect.

**Fix.** It also looks at the oldest offsets. A count never falls, so keys that match the present count there rule out an addition after any retained offset. A source that has grown since a worker sampled it counts as moved too. Merging after every import was rejected, because a topic that never grew would have one reader for 5.5 minutes.

**Test.** `AddedPartitionTest.suspectsAdditionLongBeforeStartSetting`, `MembershipTest.givesSourceOneReaderInNewJobIfItHasGrownSinceWorkerSampledIt`.

**Related lead.** A version without the source dropped its unfinished merge, although the source keeps its offsets for a rollback. Attempts now carry its former counts (`MembershipTest.continuesMergeAfterRollbackOfVersionWithoutItsSource`).

**Cost.** A new job that starts at the end also merges for 5.5 minutes if the topic retains records from before an addition.
