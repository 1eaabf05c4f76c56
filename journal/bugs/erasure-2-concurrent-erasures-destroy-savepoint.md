# Two concurrent erasures destroyed an S3 savepoint

**Found by** a model's independent test of release 0.4.0 (erasure-2). Both exited with 0, and `verify` named a missing run.

**Cause.** An erasure without effect committed the same bytes, and so the same ETag. It then deleted the other erasure's references and runs, but that one's conditional write still succeeded.

**Fix.** Manifest version 5 has a random `commit_id`, so no version recurs. An update that finds no manifest now fails, instead of deleting the references of another command. See [the design](../object-store-collection.md).

**Test.** `BucketRaceTest.commitsNoRewriteWhoseRunsAnErasureWithoutEffectHasDeleted`, `ManifestEnvelopeTest.formatsEqualContentDifferentlyForEachCommit`.

**Cost.** A new manifest version.
