# uploads-3: a delayed deletion removed a later savepoint's manifest

**Found by** the author of [the fix of savepoints-7](savepoints-7-deletion-damages-repeated-savepoint.md), who listed it as an assumption. A model's review made it a bug again. Release 0.4.0 has it on every server.

**Steps.** On an S3 server that ignores or refuses the condition of a DELETE, a proxy holds a copy of the request with which `savepoint delete` removes `manifest.json`. Another savepoint gets the same name. Then the copy arrives.

**Cause.** [No client can protect that key](../object-store-collection.md#servers-without-conditional-deletions), and the savepoint had no other.

**Fix.** Before a creation or rewrite is confirmed, it copies the manifest to a unique name (`ManifestCopies`). Readers and collections use the copy if `manifest.json` is missing, and a rewrite first restores that.
The copy is a multipart upload, so no repeated request brings it back. It copies the manifest that is current after the upload's start, not the command's own: a later rewrite may be killed before its copy.

| Rejected | Why |
|---|---|
| A tombstone that forbids the name | A deletion would leave an object for ever, and need a write. |
| A tombstone only after an unanswered DELETE | A proxy's repetition is invisible to the client. |
| A signature that expires in seconds, and a wait | It depends on the clocks of client and server. |
| The copy inside a references object | A stale one would keep erased runs. |

**Tests.** `BucketRaceTest.keepsLaterSavepointWhenUnconditionalDeletionIsRepeated` was the expected failure. `SharedStorePropertyTest` now also runs without conditional deletions; 200 seeds of each variant passed, and 1 of 60 failed without the copy.

**Cost.** Six more requests for each change of a manifest, and one listing for each savepoint without one. Deleting only `manifest.json` by hand no longer makes a savepoint incomplete.
