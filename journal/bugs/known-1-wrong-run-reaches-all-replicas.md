# One node's wrong entry was copied to the other two

Found by a model's review of the journal, and shown on real processes by a model's independent test of durability.

**Symptom.** A bit that was flipped in one node's memtable became the state of all three replicas, where no scrub could find it.

**Causes.** A copied flush was never compared with the replica's own memtable, nor was a merge of runs that both replicas had.
A repair, move or savepoint copied from one replica. The scrub then counted the source and its copy as a majority, and replaced the correct replica.

**Fix.**

- Every shared flush or merge is compared entry by entry with the memtable and runs that it would replace. `RunPage.inputRunIds`, which allowed the shortcut, is gone.
- During a snapshot copy, the receiver compares the digests of the source and the other replicas in service (`SourceVerification`). It switches to the copy only if the majority has the source's digest.
  The comparison may use a later epoch than the snapshot: the segments in between replace the same entries in the copy.
- If no second replica is in service, the job needs the copy. It is then marked as unverified in the store's manifest, and cannot help to outvote a verified replica until the scrub has seen all three agree.
- A savepoint compares the digests of the pinned snapshots by the same rule (`SourceSelection`).

**What is impossible.** With one replica lost and two that differ under valid checksums, the two cases "a is wrong" and "b is wrong" leave the same kind of evidence, so no rule picks the correct one in both.
The former expected failure asked for that. Its replacement requires that neither is copied, that `status` names the shard, and that [replacing](runtime-4-restart-resolves-dispute.md) the faulty node repairs it.

**Tests.** `RunExchangeTest.refusesFlushThatDiffersFromOwnMemtable`, `SourceSelectionTest`, and in `ScrubTest`: `copiesNeitherOfTwoDifferentReplicasUntilFaultyNodeIsReplaced`,
`movesEntriesOfMajorityBeforeScrubHasFoundDivergentReplica`, `keepsCorrectReplicaThatWasDownDuringCopyOfDivergentOne`.

**Cost.** A replica that copies a flush now sorts and reads what it replaces, and saves only the writing. Copies had saved 5% to 26% of the storage nodes' CPU time (`run-copies.md`); expect to lose most of that.
Each snapshot copy and each savepoint reads the whole shard on two nodes, at twice `storage.repair-rate`, even if it copies only a few runs.
In one run each with 40 MB in 1,024 shards on four busy cores, a savepoint took 6.1 s instead of 5.4 s on 0.2.0, and the repair of an empty node 7.5 s instead of 5.0 s. Large state was not measured.

## Logs and restores

**Logs.** A segment that changed in one node's memory got a valid checksum in its log record, and a repair copied it. Now the writer computes a checksum for each segment, and one for the checkpoints and the watermark of each request.
Nodes store and forward them unchanged, and verify them before logging and at each read or replay. A copied outbox gets its checksum before its segment is verified, and a worker verifies it in a takeover.
A mismatch is handled like a damaged record or a refusal. Records of earlier releases have no such checksum, and get one when they are read.

**Restores.** One replica merges a restored shard, and the others copy the result. It now reads the inputs again, and compares them with the stored output. If they differ, the shard is copied and merged again.

**Tests.** `WriterChecksumTest`, `PublisherTest.publishesNoOutboxThatChangedOnStorageNode` and `ShardImportTest.repeatsRestoreWhoseMergeHasWrittenWrongValueWithValidChecksum`.

**Cost.** 5 bytes per segment in messages and logs, one CRC-32C pass on the worker and one on each replica, and two more reads of each restored shard. Not measured.

## Open: reads

A read or an export takes the first answer. An entry that has changed in one replica's memory has no checksum, so the job uses it until the scrub finds it, and what it writes in response reaches all replicas.
`StateClientReadTest.failsToOutvoteReplicaWithWrongValues` is the expected failure.

**Failed attempt.** A prototype sent each key read to two replicas, and waited for two equal cells. It passed that test, and failed 11 of the 29 others of the read client.
It doubled the reads. Beside one faulty node, a latency that must stay under 40 ms rose to 112 and 406 ms, and with state on the device, reads beside a silent replica did not end within a minute.
Only a shard's first replica keeps the filters of large state, and the hedging rules assume that one answer suffices. Scans and large values, whose pages end at different keys on each replica, were not attempted. It was removed.

A fix exists, but needs a new read path and memory for filters on a second replica. Checksums on values would not suffice: a changed key or filter bit makes an entry absent, or reveals an older one.
