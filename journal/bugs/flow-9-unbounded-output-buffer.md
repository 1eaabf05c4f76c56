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

**What remains.** The contents of a JDK object other than a string, collection, map, buffer or number are not counted. The limit is per task.

**Test.** `TaskMemoryTest.namesRecordWhoseBufferedOutputExceedsSmallHeap`, whose first record allocates 30 times the limit as garbage and must pass.

**Cost.** One read of the thread's allocation counter per emitted record after the first, only in functions with dead letters. Not measured.
