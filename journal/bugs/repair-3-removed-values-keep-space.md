# repair-3: removed large values keep their disk space (open)

**Found by** an independent test of 0.4.0 by a model (`removed_values_keep_space.py`).

**Symptom.** After a job had removed 120 values of 1 MB beside 20,000 small ones, each node still used 123 MiB for 2 MB. No answer is wrong, and a later merge of all runs frees the space.

**Cause.** The merge policy counts a tombstone as the mean entry of the shard's oldest run.

**Not fixed.** A flush would have to learn the size of what a tombstone hides. The older runs' key samples say whether they have a
large value of the key, but not its size, and a flush may use only their filters, since it holds no reference to them. A run also has
no field for the result, so a fix changes the run format, which savepoints share. None of this was tried.

**Test.** `MergeSpaceTest.failsToReclaimRemovedLargeValuesBesideManySmallOnes`, an expected failure.
