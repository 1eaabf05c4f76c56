# runtime-3: comparisons of replicas omitted live entries

**Found by** a model's independent test of the fix of [known-1](known-1-wrong-run-reaches-all-replicas.md).

**Symptom.** One partition was two days ahead, and the TTL was a day. The scrub did not find flipped bits in entries that the job still read, and a rebuild copied them. The same held for entries that a wrong watermark had expired and `lower-watermark` then restored.

**Cause.** Digests omitted what was expired at the highest watermark of any partition. That was needed while each replica reclaimed entries at its own time.
Since [power-2](power-2-new-replica-after-lower-watermark.md), a shard's entries depend only on its segments.

**Fix.** The scrub, copies and savepoints compare all entries that the shard has not reclaimed. The former limit remains until this release has completed a checkpoint of the job,
because replicas of an earlier release can differ below it.

**Test.** `EventTimeStateTest`. The finder's two scripts cover the path from the coordinator to the digests. In a third, a savepoint accepted two such replicas before the fix, and refuses them now.
An import whose header has no `expiry_limit` gave an unbounded limit, which now ends at the job's first checkpoint too.

**Cost.** If an earlier release has lowered a shard's watermark for an added operator that is still catching up, the replicas can differ in expired entries. The scrub then replaces one, or names the shard until the watermark has passed them. That was not run.
