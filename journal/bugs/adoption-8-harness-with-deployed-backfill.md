# `JobHarness` could not start a job with a deployed backfill

**Found by** a model's adoption test (adoption-8): `start()` failed, because the job was "only at offset=0".

**Cause.** The offsets of the production topic were applied to the memory that replaces it. The harness was also idle before the attempt in which a finished backfill's operator emits.

**Fix.** If the memory that replaces a connector has not reached the offsets when the backfill is first declared, all of it is replayed. Offsets that it has reached, and those of a placeholder, still apply,
so existing tests keep their meaning. `runUntilIdle` waits for the attempt that ends a backfill.

**Test.** `RollingCompletenessTest.replaysMemoryForOffsetsOfDeployedBackfill` failed before.

**Cost.** None.
