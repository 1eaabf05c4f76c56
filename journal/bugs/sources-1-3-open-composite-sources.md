# sources-1, sources-2, sources-3: composite sources that stop or wait

**Found by** a model that ran the leads of the [clients3](../checks/clients3.md) fixes. sources-1 is open, and its designs were only examined in the code.

## sources-1: a stable table from a compacted topic is refused

`tests/repro/inputs/bounded_topic_as_table.py --case static` compacts a topic before the job starts, and ends it at its last record. Release 0.4.0 gives 20 right answers.
The fix of [clients3-2](clients3-1-2-bounded-topic-as-table.md) refuses the worker. It stays, because that bug gave wrong answers.

- Accepting a topic without records beyond its end offsets would restore that bug. Compaction also changes the table for a skipped tombstone, a table key that is not the record's key, or an activation time.
- A hash of the offsets of the loaded versions would decide it exactly. But workers and commands compute a table's identity, and the job's fingerprint, before any load.

Test: `BoundedTableTest.failsToLoadCompactedTopicWhoseTableIsStable`.

## sources-2: one reader gets all partitions of a `HybridSource`

Such a reader reads only the history, by the code also in 0.4.0. Tasks avoid that through the source's boundaries, which a table's load and a backfill's replay do not use.
In `tests/repro/inputs/nested_sources.py --case table`, no worker joins. In `--case backfill-of-nested-live --workers 1`, the backfill does not finish. A run with two workers did, with right counts; by the code, a later attempt opens only the unended partitions.

**Fix** (`SequenceReader`). A table and a replay declare through their `ReaderAlignment`, which wrappers forward, that one reader must pass the history. It opens the tiers in turn.
A history that is no sequence is read one partition at a time, so the last record of a key does not depend on timing. A replay of only the last tier was rejected: it would change the meaning of a working backfill's start offsets.

Tests: `BoundedTableTest.loadsEachTierOfHybridSourceInItsOrder` and `replaysEachTierOfNestedLiveSource`.

## sources-3: a wrapped `HybridSource` as a history

`--case wrapped-history` fails after the first tier with "Kafka topic 'new' was recreated", as [clients3-3](clients3-3-nested-history.md) did without the wrapper.

**Fix.** The outer source appends a suffix to each identity of its history that looks like a live one. An ended partition matches with and without it, so a job that has passed them continues.
That alone gave keys a wrong order on real processes, because several tasks read the inner source's last files. The outer source now plans one task for them.
An upgrade that makes a running `HybridSource` a wrapped history is refused as replaced input, where it used to fail later. Without the wrapper it works.

Test: `TopicHistoryTest.readsWrappedHybridSourceAsHistory`.
