# clients3-1, clients3-2: a table from a bounded topic lacked keys

**Found by** a model that tested the fixes after 0.4.0, by combining `BroadcastSource.fromBounded` with `endAtOffsets`.

**Steps.** `tests/repro/inputs/bounded_topic_as_table.py` has 20 keys in two partitions.

- clients3-1 (`--case forgotten`): the end offsets lack a partition, and 10 of 20 answers were wrong. Release 0.4.0 refuses the job; the fix of [endpoints-7](endpoints-7-bounded-source.md) caused this.
- clients3-2 (`--case retention`, `--case compaction`): Kafka removes records, and one of two workers restarts. In each case, 4 of 20 answers were wrong.

**Cause.** That fix moved the refusal to the coordinators, which get no ranges of a broadcast source. The table's identity had only the topic id, and the bounded and the decoding reader dropped `reportRemovedRecords`.

**Fix.** A worker refuses a table's partition without an end offset, and waits for an unknown start offset. The identity of a bounded source has its start offsets, and a removed record stops its load.
A table that is complete ignores added partitions.

**Tests.** `BoundedTableTest` and the new assertion of `CompactedTopicTest` failed without the fix. The script's `--case addition` ran only with it.

**Cost.** A worker that restarts after an addition to such a topic is refused until the offsets name the partition, as in 0.4.0. Any compacted topic is refused, also one whose table would be stable.
A stopped job accepts a later start offset, as it accepts a changed file.
