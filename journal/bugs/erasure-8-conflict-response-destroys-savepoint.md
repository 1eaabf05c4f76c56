# Status 409 for a repeated manifest write destroyed an S3 savepoint

**Found by** a model's review (review-7), and shown by an independent test (erasure-8). The first attempt lost its connection and committed later; its retry got 409.

**Cause.** `S3Store` took 409 for a refusal, so the erasure deleted the new runs.

**Fix.** The client repeats a request after 409. If no attempt has a definite answer, the update fails and deletes nothing.

**Test.** `BucketUpdateTest.repeatsManifestWriteAfterConcurrentRequestResponse`, `BucketRaceTest.keepsRunsOfUnansweredManifestWrite`.

**Cost.** The uploads of such an update stay until the next update or the deletion of that savepoint.
