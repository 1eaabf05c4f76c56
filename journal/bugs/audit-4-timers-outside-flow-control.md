# A burst of records that set many timers ended the worker

**Found by** a model's independent test of the limits. After cheap records, 3,000 records set 3,650 timers each, and a worker with 384 MiB ended two or three times.

**Cause, fix and cost.** Those of [the timers that exceeded a segment](flow-8-timers-exceed-segment.md). The case now costs one rollback.

**Test.** `TaskMemoryTest.rollsBackBurstOfRecordsThatSetManyTimers`.
