# repair-4: a returning replica copies shards that have not changed

**Found by** an independent test of 0.4.0 by a model (`idle_shards_are_copied_again.py`).

**Symptom.** After an erasure, a node that had missed 6 MiB of writes to one key copied 68 of its 78 MiB.

**Cause.** Each flush without entries moved the end of the peers' newest run past the absent replica's. Only an equal run id
could then match, and each replica writes its own runs in an erasure, a flush or a local merge.

**Fix.** A run's boundary records the checkpoint of the shard's last segment with entries, beside its end. Boundaries match if
those ranges overlap, and the merge barrier uses the start of the range. A flush whose entries all cancel out writes no run either,
but counts as a change: another replica may have flushed between the write and its removal.

**Tests.** `RunBoundaryTest.copiesNothingOfIdleShard` fails without the fix. `keepsNoRunWithChangeThatSourceHasUndoneWithinOneFlush`
and `RepairModelTest` guard it.

**Cost.** A few bytes per run in manifest version 7 and in snapshot listings.
