# outbox-1: a repaired replica reported that an epoch had no output

**Found by** a model's simulated test for [segments-1](segments-1-stall-after-full-disks.md). It was not shown on real processes.

**Symptom.** A replica answered a request for unpublished outboxes without that of its last epoch. A takeover that had asked this replica would have lost that output.

**Cause.** A shard's `ShardHistory` could end before its staged segments, and still claim to know all outboxes. Only a further segment corrected that.

- A repair logs segments again behind the records beyond a gap. After a flush and a restart, the older records continued the chain, and the duplicates then rewound the history.
- An import restarted the history at the snapshot if a staged record was corrupt, and kept that segment.

**Fix.** The replay ignores flushed segments once the chain has passed the store. An import discards the staged segments that the history lacks, and they are fetched again.

**Test.** `StagedOutboxTest` has both cases.

**Cost.** None known.
