# A commit deleted an unrelated test

**Found by** a model's independent test of the fixes of the engine and the codecs.

**Cause.** `LargeReadCacheTest` was removed as a duplicate of a test in `TaskMemoryTest`, without mention in the commit.

**Fix.** It is restored. The product did not change.
