# Large appends at a job's start exhausted a small heap

**Found by** a model's independent stress test. Each of a job's first records appended 10 MiB to a list. In 2 of 4 runs, a worker with 384 MiB ended with `OutOfMemoryError`.

**Cause** (read, not profiled). Each task admitted 8 records before it had measured one, whatever its heap. With two tasks that is 160 MiB in one epoch, which the state cache, the collection's recent writes,
the segments and their blocks each copied. The `OverloadDetector` ignores as much as a new attempt would admit again.

**Fix.** A task starts with as many records as its part of the budget for incomplete checkpoints holds values of 16 MiB, and at least one per worker. That is 2 on this heap; from 768 MiB per task on, nothing changes.
The exchange's first grants and the detector use the same number. Staging also [copies less](storage-6-large-record-exhausts-heap.md).

**What remains.** With many workers, one record from each can still exceed a small heap (`FlowControllerTest.failsToFitFirstLargeRecordsOfManyWorkersInSmallHeap`, which checks the limit and runs no job).

**Two failed attempts** at that, both reverted:

- A first limit below one record per worker changed nothing, because a sender whose grant is not exceeded has credit for one record. The expected failure still held.
- Each attempt started the `AdmissionTokenRing`, so that one source admits at a time. In the simulation, the first 500 small records of each partition then took 7.7 s with 4 workers and 13.5 s with 8, instead of 70 ms (one seed each).
  That is record-2 at each restart of each job with more workers than first records, whether it has large records or not.

**Test.** `TaskMemoryTest.admitsFewRecordsOfUnknownCostOnSmallHeap`.

**Cost.** On a small heap, an attempt needs up to three more round trips to reach its rate, and those of a chained job take a checkpoint each. Not measured.
