# A deletion beside the next round left a confirmed savepoint without runs

**Found by** a model's independent test of release 0.4.0 (savepoints-7).

**Cause.** The round adopted the interrupted savepoint's objects after the deletion had selected them. In a directory, the deletion removed `.lock` among the runs, and deleted a savepoint that was completed while it waited.

**Fix.** Collections announce their deletions, and manifests keep their objects; see [the design](../object-store-collection.md). A deletion removes only a manifest that it has seen, on the condition of its version. In a directory it removes `.lock` last, a waiter locks the new file, and a savepoint that was completed meanwhile stays.

**Test.** `BucketRaceTest`, `SavepointDirectoryTest` and `SharedStorePropertyTest`. The script waits for the DELETE of a manifest that does not exist, which is no longer sent, so it now runs the commands one after the other. `BucketRaceTest.sharesNoRunThatConcurrentDeletionRemoves` forces its race.

**Cost.** A collection that finds garbage writes one object, and reads each manifest twice.

## Late requests, and a bucket that refuses writes (backups-remaining)

**Found by** the author of that fix, and shown by a model's expected failures. A manifest's PUT that arrived after the deletion left a manifest without runs. Repeated PUTs of references and a run looked like an interrupted command, so a savepoint with the same name shared that run before its repeated DELETE arrived.
The fix had also made `savepoint delete` depend on a write, so it freed nothing above a quota.

**Cause.** The existence of an object was the only evidence, and a repeated PUT restores that.

**Fix.** A creation writes its manifest through a multipart upload, which it opens first and which a deletion aborts; see [the design](../object-store-collection.md#the-manifests-upload-as-a-fence). It shares a run only while its former holder provably exists. A collection therefore continues if its announcement is refused.

**Test.** `BucketRaceTest.rejectsManifestThatArrivesAfterDeletion`, `keepsLaterSavepointWhenWritesAndDeletionOfRunAreRepeated` and `deletesOnlyUnsharedRunsFromBucketThatRefusesWrites` were those expected failures. `BucketUpdateTest.createsObjectOnlyOnceForEachUpload` checks the server's part.
`SharedStorePropertyTest` now also requires that no manifest ever lacks a run.

The script refuses a PUT whose path ends in `manifest.json`. The part's request has a query, so its "interrupted" savepoint is now complete, and the script races the deletion of that one.

**Cost.** About ten more requests and one more collection per savepoint. Two commands that commit one name at the same moment can both fail. The runs of a savepoint that 0.4.0 left interrupted are copied again, and so are those of a base that is deleted before the increment has referenced them.
