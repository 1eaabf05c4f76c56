# clients3-3: a `HybridSource` failed as the history of another

**Found by** a model that tested the fixes after 0.4.0, by reading how a reader selects the live partitions.

**Steps.** `tests/repro/inputs/composite_sources.py --case nested-history` reads two directories and then a topic. In `--case hybrid-topic-switch`, an upgrade moves a hybrid job to a new topic.
Both jobs failed with "Kafka topic 'new' was recreated".

**Cause.** A reader must not block, so it recognizes live partitions by the suffix of their identities. Those of the inner source have that suffix too.

**Fix.** `create` nests the later tiers in the live source, where each suffix is removed in turn. The inner source's partitions keep their numbers and identities, and a backfill replays the last tier.

**Rejected.** A suffix for each depth would not match once `createFinishedHistory` replaces the history.

**Tests.** `TopicHistoryTest.continuesHybridSourceAsHistory` and `replacesEachTierWithFinishedHistory` failed without the fix. `backfillsFromLastTier` was written with it; no backfill of a nested source ran on real processes.

**Limit.** A history that hides a `HybridSource` behind the job's own wrapper still stops the job.
