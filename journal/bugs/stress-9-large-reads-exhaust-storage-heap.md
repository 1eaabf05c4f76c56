# A burst of reads of large values ended storage nodes

Found by a model's independent test under stress, and as history-5 by another of recorded histories.

**Symptom.** With a heap below the default, reads of 10 MiB values caused `OutOfMemoryError`. It persisted after the scans were bounded ([storage-1](storage-1-scans-exhaust-heap.md)).

**Cause.** A key read copied the whole value four times, on up to 16 readers, only to report that it is too large for a response.

**Fix.** For a key read, the store returns an abbreviation of 128 KiB with the cell's length, from the memtable or the block's head. The worker then fetches the value by a scan, which reserves its memory first.

**Test.** `LargeValueTest.reportsLengthOfLargeCellsWithoutCopyingThem`. **Cost.** None known. The budget for results still follows the machine's memory rather than `-Xmx`.
