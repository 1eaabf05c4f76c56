# rules-3: a moved key made the load quadratic

**Found by** a model that tested connectors after 0.4.0 (`moved_key_slows_load.py`). With 60,000 updates of one key on each side of an addition of partitions, a worker had not loaded the topic after 180 s. The fix of broadcast-12 caused it.

**Cause.** For each record behind a gap, the audit searched the key's versions, newest first, for one of the same partition. If the added partition had been read first, each search passed all of its versions.

**Fix.** The first search that succeeds shows that the cleaner has not reached the record (rules-1), so valid records need no further one in that partition.

**Test.** `HistoryAuditTest.loadsManyVersionsOfMovedKey`.

**Cost.** None.
