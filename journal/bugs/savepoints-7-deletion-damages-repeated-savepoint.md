# A deletion beside the next round left a confirmed savepoint without runs

**Found by** a model's independent test of release 0.4.0 (savepoints-7).

**Cause.** The round adopted the interrupted savepoint's objects after the deletion had selected them. In a directory, the deletion removed `.lock` among the runs, and deleted a savepoint that was completed while it waited.

**Fix.** Collections announce their deletions, and manifests keep their objects; see [the design](../object-store-collection.md). A deletion removes only a manifest that it has seen, on the condition of its version. In a directory it removes `.lock` last, a waiter locks the new file, and a savepoint that was completed meanwhile stays.

**Test.** `BucketRaceTest`, `SavepointDirectoryTest` and `SharedStorePropertyTest`. The script waits for the DELETE of a manifest that does not exist, which is no longer sent, so it now runs the commands one after the other. `BucketRaceTest.sharesNoRunThatConcurrentDeletionRemoves` forces its race.

**Cost.** A collection that finds garbage writes one object, and reads each manifest twice. A bucket that refuses all writes cannot be emptied with `savepoint delete`.
