# The output of a `flatMap` with dead letters had no limit

**Found by** a model's review, as a lead, and reproduced on a local cluster: a function that emitted 3 GB for one record ended the worker, and no offset was named.

**Cause.** Such a function's output is held as objects until it returns. The limit on one record's output applies only when they are serialized.

**Fix.** `OutputBuffer` fails the attempt, with the record's offset, when its objects fill a third of the heap. Their size takes a traversal, which starts only when the thread has allocated that much during the call.
The buffer also releases each object as it passes it on.

| Rejected | Reason |
|---|---|
| A limit on the number of objects | It refuses millions of small ones, and admits a thousand large ones. |
| The allocated bytes alone | They include garbage. |
| No buffer, and undoing the later steps | A routed record may have started, and a watermark has advanced. |

**What remains.** The contents of a JDK object other than a string, collection, map, buffer or number are not counted.

**Test.** `TaskMemoryTest.namesRecordWhoseBufferedOutputExceedsSmallHeap`, whose first record allocates 30 times the limit as garbage and must pass.

**Cost.** One read of the thread's allocation counter per emitted record after the first, only in functions with dead letters. Not measured.

## Several tasks at once

**Symptom.** The limit was per task. Six tasks on six threads, whose function emitted 100 MB per record, ended a worker of 384 MiB with `OutOfMemoryError`. Four tasks on three threads did not.

**Fix.** `OutputBufferBudget` gives all tasks shares of a sixth of the heap. One thread at a time may exceed its share, until it has passed its output on; the others block.
None blocks while the `PointReadBudget` is exhausted, because the holder may then wait for it.

| Rejected | Reason |
|---|---|
| A limit of a third for all tasks together | Valid records would fail, depending on their timing. |
| Releasing the permit when the function returns | Behind a slow successor, several buffers would still be full at once. |

**Test.** `OutputBufferTest`. In one run, the job above then neither restarted nor ran out of heap.

**Cost.** Large outputs of different tasks are produced one after another, and the traversal starts at a task's share. That job, whose function also sleeps, had an output gap of 15 s on three loaded cores.
