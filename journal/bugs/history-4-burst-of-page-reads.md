# A burst of `readAll` exhausted the worker's heap

**Found by** a model's independent test with recorded histories. After cheap records, 400 records each read a map of 20,000 entries, and a worker with 512 MiB ended with `OutOfMemoryError`.

**Cause.** All admitted records scanned at once, and each kept its entries until its last page. Pages only limited later admissions, without the overhead of their objects, and never reached the
`OverloadDetector`. `clear` collected its keys in the same way and counted nothing.

**Fix.**

- A task's `ScanBudget` counts each scan before it is sent, and the entries that an invocation holds until its next page or its end. While it is exhausted, nothing is prefetched, and only the oldest reader continues.
- A scan names its size (`ScanRequest.maxBytes`), so that the reservation means something: four times the average page, from 8 KiB, and eight times its predecessor, up to 1 MiB. Reserving 1 MiB for each scan would have left a few in flight.
- Scanned bytes reach the flow's limit and the detector, like large values. So a burst after cheap records may cost the [one rollback](known-16-rollback-of-a-burst.md) that values cost.
- One request for more than half of the heap fails in `get()`, with the record's offset.

A waiting reader can leave an unloaded view in the eviction queue. Its eviction would have removed a newer view of that collection with its recent writes, so a view now removes only itself.

**What remains.** A page has at least one entry, so first scans of collections with elements of many MiB exceed their reservations while they are in flight. Their readers keep them only within the budget.
A collection a little under half of the heap has [its own fix](flow-5-one-record-exhausts-heap.md).

**Test.** `TaskMemoryTest.holdsEntriesOfFewCollectionsInBurst` and `namesReadOfCollectionThatExceedsHeapWithoutDiscardingIt`. The property tests draw budgets from one byte on.

**Cost.** A large collection among small ones needs up to three more round trips. A task has at most about 1,100 scans in flight, and 390 with two tasks on 384 MiB. Throughput was not measured.

**Checked again after 0.4.0.** The remaining case did not end a worker in one run on real processes. After 100,000 scans of empty maps, 300 records in a row each read a map with an element of 4 MiB, on a heap of 384 MiB.
That cost the one rollback of known-16. A bound would need a scan that reports the size of its first entry instead of sending it.
