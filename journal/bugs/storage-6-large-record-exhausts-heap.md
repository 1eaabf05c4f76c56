# One record within the write limit ended each worker

**Found by** a model's independent test of the state service. One record put 16 entries of 15 MiB, and two workers in turn ended with `OutOfMemoryError` on the default heap.

**Cause.** The writes existed in many copies: the reused write set, the cache, the shard's writer and its result, the block, and the message's writer. Each writer doubled, the message's for the few bytes behind the entries.

**Fix.** Only the cache, the segment and one message at a time remain.

- A write set above 4 MiB is not reused.
- The writer of a large segment gets its exact size, and its array becomes the segment. A block or a chained task's segment with one source of entries shares that array.
- From 4 MiB on, `ByteWriter` grows by half, and leaves room behind a large write.
- A block above 32 MiB is not compressed, which would take two more copies.
- A record may write a quarter of the heap, which on a default heap is above the limit of 256 MiB. Beyond that the attempt fails with the record's offset. The record is valid, so it does not become a dead letter.
- A new attempt admits 8 records at once. If records above 32 MiB exceed the budget for incomplete checkpoints while others are unfinished, that counts as a burst, and the worker's next attempt starts with the replay limit.

**What remains.** The output of one record has no such limit. Each other worker starts an attempt by sending 2 to 4 records, so several records near the limit in a row can still exhaust a heap.

**Test.** `LargeSegmentTest` counts the bytes that staging allocates. `TaskMemoryTest.namesValidRecordThatExceedsSmallHeapWithoutDiscardingIt` and `rollsBackOnceIfFirstRecordsEachWriteSeveralLargeValues`.

**Cost.** An epoch of 8 MiB or more takes a second pass over its entries. Segments above 32 MiB use more network. Not measured.
