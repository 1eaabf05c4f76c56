# broadcast-1: a deleted rule returned if its tombstone was loaded first

**Found by** a model that tested broadcast state in 0.4.0 (`load_order_revives_rule.py`). Six of ten deleted rules applied after an addition of partitions.

**Cause.** History was dropped after each poll, so an old tombstone was forgotten before another partition delivered its value.

**Fix.** History is dropped only after the load, and only up to the complete time. Whether an invalid record may have replaced a value is decided after the load too, and per partition.

**Tests.** `BroadcastScenarioTest.keepsKeyDeletedIfTombstoneIsLoadedBeforeValue`.

**Cost.** During a load, the heap holds all records that the topic has not compacted yet.
