# The merge read a busy partition at 1 MB/s

**Found by** a model's independent test of the Kafka connector, before the release.

**Symptom.** A new job on 128 partitions published 6,881 of 44,669 results in 30 s, with one hot key and an idle task.

**Cause.** Each partition got an equal share of 64 KiB and one queued response, and each fetch waited for `fetch.min.bytes`, which that share cannot reach.

**Fix.** Only lagging partitions share [the buffer](streams-1-merge-exhausts-heap.md), and they fetch ahead. A request does not wait if it has a known backlog whose limit is below `fetch.min.bytes`. Probes come last in a request, because only the first partition with records gets a batch beyond its limit. The same run then published 43,368 of 43,527 results.

Fewer new jobs merge, because [the keys of all partitions count](streams-4-retention-hides-addition.md). One with under 20 keys still does: they cannot rule out an addition.

**Test.** `AddedPartitionTest.fetchesBacklogOfOnePartitionAmongManyIdleOnes`.

**Cost.** Each poll computes the limits of all partitions. That is not measured.
