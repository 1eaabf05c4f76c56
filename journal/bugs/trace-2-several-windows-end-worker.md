# Several `process` windows that fired together ended the worker

**Found by** a model's independent test of the core, as trace-2.

**How it showed.** After 5,000 windows of one record, 2,000 windows of 2,000 records, or 40 of 100,000, ended a worker of 512 MiB with `OutOfMemoryError`.

**Cause.** A window's timer requests its records in a callback, after its admission. [A limit](jobs-2-large-window-ends-worker.md) covered the point reads of one timer, but none covered those of all admitted ones.

**Fix.** `PointReadLimit` pauses a task's other keys while its callbacks hold more reads than its share of an eighth of the heap. The holders wait only for storage, so they always finish.
Both workloads now finish with exact output and no exit. The deletes of the windows still cost [one rollback](known-16-rollback-of-a-burst.md).

**What remains.** The number of reads is known only when a callback has run, so each task can exceed its share by one record or timer. Windows on several tasks that are each near the limit of one timer can still fill the heap.
Reads are not counted while their callback waits for a scan or an external call, because a scan can depend on a paused key. No fix was attempted for either.

**Test.** `PointReadLimitTest.boundsReadsOfAllKeysOfTask`. `failsToBoundReadsOfOneLargeRecordPerTask` and `failsToBoundReadsOfCallbacksThatAwaitCall` are the expected failures.

**Cost.** A few comparisons per callback. Above the limit, cheap keys also wait for the holders' reads. Not measured.
