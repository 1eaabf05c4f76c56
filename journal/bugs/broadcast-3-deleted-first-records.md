# broadcast-3: a restarted worker accepted a topic without its first records

**Found by** a model that tested broadcast state in 0.4.0 (`deleted_first_records_accepted.py`). After `kafka-delete-records`, a restarted worker lacked a rule that the other had.

**Cause.** A start offset above 0 counted as compaction, which does not advance it.

**Fix.** Any topic with such a start offset is refused, whatever its policy is now.

**Tests.** `KafkaBroadcastSourceTest.refusesCompactedTopicWithoutFirstRecords`.

**Cost.** Such a topic must be replaced.
