# repair-3: removed large values keep their disk space

**Found by** an independent test of 0.4.0 by a model (`removed_values_keep_space.py`).

**Symptom.** After a job had removed 120 values of 1 MB beside 20,000 small ones, each node still used 123 MiB for 2 MB. No answer is wrong, and a later merge of all runs frees the space.

**Cause.** The merge policy counts a tombstone as the mean entry of the shard's oldest run.

**Fix.** A run's key sample has each large value. For a tombstone whose key is in such a sample, `RemovedValues` reads the value's length from the older run, within the read epoch of the flush or merge.
The result is added to the run's overwritten bytes, so the run format is unchanged. What a run with tombstones hides beyond its own size counts as deleted.

**Test.** `MergeSpaceTest.reclaimsRemovedLargeValuesBesideManySmallOnes` was the expected failure. In the script, each store now uses 4 MiB.

**Cost.** A flush or merge queries the older runs' samples for each tombstone, and reads an index and a block for each sampled value of at least 1 KiB that it removes. Not measured.

**Open.** A small value that replaces a large one still counts as overwriting its own size (`failsToReclaimLargeValuesThatSmallOnesReplace`). Finding those would take a query for each flushed entry.
The estimate is a sample, so it can miss a few huge values in a large run. Tombstones that an earlier release has flushed count only after their next merge.
