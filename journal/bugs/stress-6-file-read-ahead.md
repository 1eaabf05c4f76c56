# The file source's read-ahead exhausted the heap

**Found by** a model's independent stress test. With lines of 12 MiB and paused storage, a worker with the default heap ran out of memory.

**Cause.** The queue held 16 batches of any size, and a batch's array doubled for the newline after a long line.

**Fix.** The splitter reads on only while the queue has at most 4 MiB, so it holds one large line. The array has the line's size.

**Test.** `JsonLinesSourceTest.readsOnlyOneLargeLineAheadOfTheTask`.

**Cost.** Lines above 4 MiB are no longer parsed in parallel within a reader; not measured.
