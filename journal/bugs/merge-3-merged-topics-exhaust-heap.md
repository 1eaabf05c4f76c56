# Several merged topics exhausted the heap

**Found by** a model's independent test of the merge, before the release.

**Symptom.** A new job with a backlog in 8 topics ended each worker with 512 MiB, at each start.

**Cause.** The budgets of [streams-1](streams-1-merge-exhausts-heap.md) applied to each reader, and one task reads all merged topics.

**Fix.** At each poll, a reader divides the process's budgets by the number of open merging readers.

**Test.** `AddedPartitionTest.dividesBufferAmongOpenReaders`.

**Cost.** With many topics and a small heap, each has a shorter look-ahead and fetches more batches again. The topics still share one task's throughput.
