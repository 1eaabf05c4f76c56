# A failing sink lookup hid added input partitions

**Found by** a model's review of the journal.

**Symptom.** Reproduced in `WorkerTest`: while a sink's lookup threw, no worker registered an added source partition.

**Cause.** One `try` block looked up all sinks and then all sources.

**Fix.** Each connector has its own lookup. The sinks' lookups also continue after new source partitions were found.

**Test.** `WorkerTest.findsAddedSourcePartitionWhileLookupOfSinkFails`.

**Cost.** None.
