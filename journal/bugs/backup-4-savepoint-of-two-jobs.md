# An erasure skipped a savepoint from which a shadow job was restored

**Found by** a model's independent test of the data tools. The erasure exited with 0, and a restore brought the key back.

**Cause.** The list had one entry per directory, so the restore's entry for the shadow job replaced the original job's.

**Fix.** Each job has its own entry for a directory, until another savepoint is written there. A job's list also has the savepoints of its instance that only another job lists, which covers
the entries that 0.2.0 has replaced.

An erasure now also serializes its keys with each savepoint's own key format, since JSON keys that 0.1.0 stored can have other bytes.

**Test.** `ClusterStateTest.keepsSavepointOfEachJobUntilItsDirectoryHasAnother`. **Cost.** None.
