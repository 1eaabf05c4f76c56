# repair-3: removed large values keep their disk space

**Found by** an independent test of 0.4.0 by a model (`removed_values_keep_space.py`).

**Symptom.** After a job had removed 120 values of 1 MB beside 20,000 small ones, each node still used 123 MiB for 2 MB. No answer is wrong, and a later merge of all runs frees the space.

**Cause.** The merge policy counts a tombstone as the mean entry of the shard's oldest run.

**Fix.** A run's key sample has each large value. For a tombstone whose key is in such a sample, `RemovedValues` reads the value's length from the older run, within the read epoch of the flush or merge.
The result is added to the run's overwritten bytes, so the run format is unchanged. What a run with tombstones hides beyond its own size counts as deleted.

**Test.** `MergeSpaceTest.reclaimsRemovedLargeValuesBesideManySmallOnes` was the expected failure. In the script, each store now uses 4 MiB.

**Cost.** A flush or merge queries the older runs' samples for each tombstone, and reads an index and a block for each sampled value of at least 1 KiB that it removes. Not measured.

## Large values that small ones replace

**Cause.** A value counted as overwriting its own size. Querying the older runs for each flushed entry would have slowed all jobs, and nothing said which runs are worth it.

**Fix.** A run's directory ends with the count and bytes of its entries of 1 KiB or more, and with the large values that it hides (`LargeValues`). `RemovedValues` also examines a value
if it is below a quarter of the mean large value of an older run, of which large values are over a quarter. The field is appended, and absent where it is empty, so no format version changes.

Rejected without building them: a gate on the run's mean entry size, which many small entries defeat; and a query for an eighth of all small entries, which each job would pay for.

**Test.** `MergeSpaceTest.reclaimsLargeValuesThatSmallOnesReplace` replaces the expected failure, which showed the bug with its first case. It reopens the store between the two flushes.

**Cost.** One comparison per written entry. In a shard that large values dominate, each much smaller entry queries the older runs' samples, and a hit reads an index and a block. Not measured.

**Limits.** The estimate is a sample, so it can miss a few huge values in a large run. Large values and tombstones that an earlier release has flushed count only after their next merge.
