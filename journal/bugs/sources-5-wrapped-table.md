# sources-5: a table from a wrapped bounded topic lacked a partition

**Found by** a model that tested the fixes of [verdict-1](verdict-1-forgotten-end-offset.md) and [clients3-1](clients3-1-2-bounded-topic-as-table.md) together. Both missed it.

**Steps.** In `tests/repro/inputs/bounded_topic_as_table.py --wrapped`, the end offsets lack a partition, and the job's wrapper replaces the start offsets. 10 of 20 answers were wrong.
Release 0.4.0 refuses the job; the fix of [endpoints-7](endpoints-7-bounded-source.md) caused this.

**Cause.** The wrapper hides the undeclared end from the table's discovery. The alignment of `BroadcastFollower` inherited `permitsUndeclaredEnd`, so the reader accepted it too.

**Fix.** That alignment permits no undeclared end, since no coordinator checks a table's offsets.

**Tests.** The script and `BoundedTableTest.permitsNoUndeclaredEndInReader` failed without the fix.

**Cost.** Behind such a wrapper too, a worker that starts after an addition is refused until the offsets name the partition, as in 0.4.0.
