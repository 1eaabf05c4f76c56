# A read above half of the heap discarded its record

**Found by** a model's independent test of the limits. `readAll` of 1.8 million longs was a dead letter with a heap of 384 MiB, and a result with 768 MiB.

**Cause.** The page threw an ordinary exception into the callback, so results depended on the heap of the key's worker.

**Fix.** The attempt fails with the record's offset, as for a write above the heap's limit.

**Test.** `TaskMemoryTest.namesReadOfCollectionThatExceedsHeapWithoutDiscardingIt` and `namesRecordWhosePagesExceedHeapTogether`. Both had expected the dead letter. `clearsCollectionWhoseReadHasExceededHeap` shows that such a collection can still be cleared.

**Cost.** Such a job stops until it gets a larger heap, reads in pages or skips the record.
