# known-30: an installed snapshot was not synced

**Found by** a model's reading of Ratis; a model's independent test of power losses then saw an empty file in four of four runs.

**Symptom.** After a power loss shortly after the copy, the coordinator discarded its whole log.

**Cause.** Ratis syncs neither the copied file nor the rename of its directory.

**Fix.** `GuardedService` syncs both before it answers the last chunk, so no later entry is acknowledged on top of an unsynced snapshot.

**Test.** `RatisLogTest.syncsInstalledSnapshot` records the JVM's sync calls. The power loss itself was not run again.

**Cost.** A few syncs per copied snapshot.
