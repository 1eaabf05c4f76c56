# minio-1: MinIO lists uploads only by their exact name

**How it showed.** On MinIO 2025-01-20, a deletion aborted no upload of a manifest's copy, which could then complete. A collection left the parts of abandoned runs.

**Fix** (`UploadMarker`). Each upload has an empty object beside it, written after its start and before its use. A listing finds the markers by prefix, and then each upload by its name.
That costs two requests per upload, and only runs over 8 MiB and manifests have one. On that MinIO, the late copy is now refused and the run is aborted. The test server lists as MinIO does.

| Rejected | Why |
|---|---|
| Probe the server's listing, and refuse it or use markers only there | It needs a write when a bucket opens, and gives two paths to test. |
| One fixed name for the copy | A delayed deletion of an earlier savepoint could remove it. |

Uploads that 0.5.0 has abandoned on MinIO have no marker. MinIO removes them after a day by default.

**Status 409.** S3 documents that a completion with `ConditionalRequestConflict` needs a new upload, but the client repeated the same one. It still does, because the other request may be its own earlier attempt.
If the object is then missing, the command starts another attempt (`UploadRetries`). This was tested with an injected status, not on Amazon S3.

**Tests.** `BucketUpdateTest.abortsDelayedManifestCopyWhenSavepointIsDeleted` and `collectsUnfinishedUploadOfAbandonedRun`; `ObjectStorageIT`.
