# A backlog of records with many small entries ended the worker

**Found by** a model's independent test of the [limit on one record's entries](flow-7-large-clear-exhausts-heap.md). 40 records each appended 300,000 longs to a list that the job also read in pages. A worker with 384 MiB ended in three of four runs.

**Cause.** That limit covered one record. Flow control, the rollback and the reservation of large records counted serialized bytes, a tenth of what such entries take on the heap.

**Fix.** All three now add an overhead per entry. For a state that is not read in pages, that starts at 64 entries per record, so that ordinary jobs keep their epochs; the cache's own budget bounds those.

**Test.** `TaskMemoryTest.countsHeapOfSmallSortedEntriesWhileNoCheckpointCompletes`.

**Cost.** A task of a job with windows or pages requests a checkpoint after about 100,000 new entries, or fewer on a small heap. Not measured.
