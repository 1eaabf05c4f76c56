# Several `process` windows that fired together ended the worker

**Found by** a model's independent test of the core, as trace-2.

**How it showed.** After 5,000 windows of one record, 2,000 windows of 2,000 records, or 40 of 100,000, ended a worker of 512 MiB with `OutOfMemoryError`.

**Cause.** A window's timer requests its records in a callback, after its admission. [A limit](jobs-2-large-window-ends-worker.md) covered the point reads of one timer, but none covered those of all admitted ones.

**Fix.** `PointReadLimit` pauses a task's other keys while its callbacks hold more reads than its share of an eighth of the heap. The holders wait only for storage, so they always finish.
Both workloads now finish with exact output and no exit. The deletes of the windows still cost [one rollback](known-16-rollback-of-a-burst.md).

That left three gaps: each task could exceed its share by one window, reads were not counted during a call or a scan, and an invocation that held 16 reads was never paused.
Eight windows of 400,000 records on four tasks still ended a worker of 320 MiB.

**Second fix.**

- The invocations that exceed a task's share also hold their reads in the worker's `PointReadBudget`. While that is exhausted, all tasks pause their other keys.
- Windows fire on all threads at once, so a pause before the callback is too late. A running callback blocks its thread unless that thread has the largest holder.
- Reads count during calls and scans. Only the oldest charged invocation and the oldest scan continue, which suffices for progress.

On real processes, those eight windows now give exact results without a restart. Eight of 750,000 records give them after one rollback for their deletes.

| Rejected | Reason |
|---|---|
| Abort the callback, and repeat it later | It may have changed objects that it shares with its body. |
| End the attempt, as for [large writes](known-39-several-large-records.md) | Reads are released without a checkpoint, so waiting suffices. |
| Let the oldest holder continue | After its release, a blocked one would grow beside a larger, younger one. |
| Block every thread for a holder that waits for a scan | It may need the `LargeReadPermit` of the blocked thread. |

**Third fix.** Each task's oldest reader of a page was never paused, and no thread blocked for a holder that waited for a scan. So callbacks with a page and many point reads still overlapped on all tasks.
Both exceptions assumed that any scan may wait for any other. A scan waits only for the oldest reservation of its task, and for the holder of the worker's `LargeReadPermit`.
So while the worker's budget is exhausted, only these continue: the permit's holder and its thread, and the oldest reservation of a task in which a large reader waits for a scan.
Such a reader can still grow beside the one that waits for it, but their number no longer follows the task count.

**Test.** `PointReadLimitTest`: before the second fix, six cases held 16,000 to 52,000 reads of a heap of 8,000. `boundsReadsOfOneLargeRecordPerTaskThatHoldsPage`, the former expected failure, fails without the third.
`PointReadBudgetTest` covers the blocking. The third fix has not run on real processes.

**Cost.** A volatile read per callback, and a set entry per invocation with 16 reads. Large windows fire one after another, and cheap keys of all tasks wait for them. Not measured.
