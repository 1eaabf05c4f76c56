# A repeated completion of an upload failed the savepoint

**Found by** a model's review (review-18), and shown through a proxy by an independent test (listed-18).

**Cause.** After a lost response, a server may answer the repetition with `NoSuchUpload`.

**Fix.** `S3Store.completeUpload` then checks that the object exists. No other upload has its name.

**Test.** `BucketUpdateTest.completesUploadThatServerHasForgottenOnlyIfObjectExists`.

**Cost.** None.
