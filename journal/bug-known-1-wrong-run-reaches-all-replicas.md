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
The former expected failure asked for that. Its replacement requires that neither is copied, that `status` names the shard, and that stopping the faulty node repairs it.

**Not covered.** A segment that changes in one node's memory before its log record gets a checksum can be copied from that log. So can an error in the one merge that a restore makes of each shard.
Both are like an error in the worker that wrote the segment. Reads, and so exports, still come from one replica.

**Tests.** `RunExchangeTest.refusesFlushThatDiffersFromOwnMemtable`, `SourceSelectionTest`, and in `ScrubTest`: `copiesNeitherOfTwoDifferentReplicasUntilFaultyNodeIsStopped`,
`movesEntriesOfMajorityBeforeScrubHasFoundDivergentReplica`, `keepsCorrectReplicaThatWasDownDuringCopyOfDivergentOne`.

**Cost.** A replica that copies a flush now sorts and reads what it replaces, and saves only the writing. Copies had saved 5% to 26% of the storage nodes' CPU time (`run-copies.md`); expect to lose most of that.
Each snapshot copy and each savepoint reads the whole shard on two nodes, at twice `storage.repair-rate`, even if it copies only a few runs.
In one run each with 40 MB in 1,024 shards on four busy cores, a savepoint took 6.1 s instead of 5.4 s on 0.2.0, and the repair of an empty node 7.5 s instead of 5.0 s. Large state was not measured.
