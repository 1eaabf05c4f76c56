# sources-1, sources-2, sources-3: composite sources that stop or wait

**Found by** a model that ran the leads of the [clients3](../checks/clients3.md) fixes. All three are open. The designs below were only examined in the code; none was built.

## sources-1: a stable table from a compacted topic is refused

`tests/repro/inputs/bounded_topic_as_table.py --case static` compacts a topic before the job starts, and ends it at its last record. Release 0.4.0 gives 20 right answers.
The fix of [clients3-2](clients3-1-2-bounded-topic-as-table.md) refuses the worker. It stays, because that bug gave wrong answers.

- Accepting a topic without records beyond its end offsets would restore that bug. Compaction also changes the table for a skipped tombstone, a table key that is not the record's key, or an activation time.
- A hash of the offsets of the loaded versions would decide it exactly. But workers and commands compute a table's identity, and the job's fingerprint, before any load.

Test: `BoundedTableTest.failsToLoadCompactedTopicWhoseTableIsStable`.

## sources-2: one reader gets all partitions of a `HybridSource`

Such a reader reads only the history, by the code also in 0.4.0. Tasks avoid that through the source's boundaries, which a table's load and a backfill's replay do not use.
In `tests/repro/inputs/nested_sources.py --case table`, no worker joins. In `--case backfill-of-nested-live --workers 1`, the backfill does not finish. A run with two workers did, with right counts; by the code, a later attempt opens only the unended partitions.

- Opening the tiers in turn is not enough for a table. Its order of equal keys follows `isSequential`, which describes only the live source, so two loads could differ.
- A replay of only the last tier would change the meaning of the start offsets of a backfill that works.

Test: `BoundedTableTest.failsToLoadHybridSource`.

## sources-3: a wrapped `HybridSource` as a history

`--case wrapped-history` fails after the first tier with "Kafka topic 'new' was recreated", as [clients3-3](clients3-3-nested-history.md) did without the wrapper.
Escaping the inner identities would fix a new job, but an upgrade that wraps its source would then count as replaced input.

Test: `TopicHistoryTest.failsToReadWrappedHybridSourceAsHistory`.
