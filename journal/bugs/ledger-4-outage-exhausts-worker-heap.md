# A storage outage exhausted the heap of a worker with several tasks

**Found by** a model's independent test of the core. A worker with 8 tasks and 384 MiB, whose records each emitted 3.9 KB, ended with `OutOfMemoryError` while two storage nodes were paused. 0.2.0 did too.

**Cause.** Each task could hold 64 MiB for incomplete checkpoints, whatever the heap. Only the flow controller scaled its budget, and the other mechanisms ignore effects below 4 KiB.

**Fix.** `TaskBudgets` uses the scaled budget too, so the incomplete checkpoints of all tasks pause at a sixth of the heap. Writes count like output.
From the same test's leads, a record's timer changes now count toward its write limit, so that the error names the record.

**Test.** `TaskMemoryTest.pausesAtTaskPartOfSmallHeapWhileNoCheckpointCompletes` and `namesRecordWhoseTimersExceedSmallHeap`.

**Cost.** With under 384 MiB of heap per task, large epochs request their checkpoint sooner. Not measured.
