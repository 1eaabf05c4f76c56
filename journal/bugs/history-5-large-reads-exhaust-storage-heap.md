# A burst of large reads ended storage nodes with a heap of 384 MiB

Found by a model's independent test of recorded histories. It is the same bug as [stress-9](stress-9-large-reads-exhaust-storage-heap.md), which has the cause, the fix, the test and the cost.
