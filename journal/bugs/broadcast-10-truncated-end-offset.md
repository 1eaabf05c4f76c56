# broadcast-10 (review-1): no output after a Kafka leader's crash

**Found by** a model's review; a tester confirmed it (`leader_change_blocks_reads.py`). After a leader crashed with an unreplicated record, reads waited until the next rule.

**Cause.** The follower waited for an end offset that the new leader had truncated.

**Fix.** It repeats the query while it waits, and keeps the oldest and the newest. Idle partitions of sources already repeated theirs (`IdleLimit`).

**Tests.** `BroadcastScenarioTest.continuesAfterLogHasTruncatedUnreadRecord`.

**Cost.** Queries continue during a load.
