# listed-2, known4-1: a new job with a custom partitioner missed an earlier addition

**Found by** a model that tested the known issues of 0.4.0 (`sample_misses_added_partitions.py`). One deleted or late record in the last partition sufficed to reverse all 100 moved keys. 0.3.0 merged such topics.

**Cause.** For a custom partitioner, the sample looked for signs of an addition, and took their absence for proof that there was none.

**Fix.** Only keys that match a default partitioner rule an addition out. The search for signs is deleted.

**Rejected.** A more tolerant test for a late first record: producers set the timestamps, so no pattern of them is proof. A complete sample without a shared key: the key's next record may arrive before the job has read the first.

**Test.** `PartitionAdditionTest.detectsUnplannedAdditionWithCustomPartitioner`. Two tests of the sample's requests now use the default partitioner, since they expect no merge.

**Cost.** A new job on a topic with a custom partitioner and records has one reading task for at least 5.5 minutes, unless it calls `setFormerPartitionCounts()`.
