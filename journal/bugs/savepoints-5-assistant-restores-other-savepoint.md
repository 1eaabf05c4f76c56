# An assistant restored shards of another savepoint

**Found by** a model's independent test of release 0.4.0 (savepoints-5). A link moved to the next increment before the assistant started.

**Cause.** The plan named the savepoint only by its path.

**Fix.** The plan has the manifest's checksum. An assistant that finds another one exits, and the others take its shards.

**Test.** `SavepointDirectoryTest.assistsNoRestoreOfOtherSavepoint`.

**Cost.** None.
