# A stalled fsync exhausted a storage node's heap

Found by a model's independent test under stress.

**Symptom.** With the fsync of two nodes blocked, both ended with `OutOfMemoryError` after minutes.

**Cause.** A worker repeats its query for each open epoch, and each query added an acknowledgment that waited in memory for the fsync.

**Fix.** That of [stress-10](stress-10-status-hides-stalled-disk.md): while a log write has taken over 2 s, queries add nothing. The original request is still acknowledged when the write ends.

**Test.** `StagingTest.retainsNoQueriesWhileLogWriteIsStalled`, which fails without that condition. The original case passes. **Cost.** None known.
