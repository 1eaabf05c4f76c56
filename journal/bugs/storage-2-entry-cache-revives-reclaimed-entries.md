# The entry cache returned entries that scans did not have

Found by a model's independent test of the state service.

**Symptom.** After `lower-watermark`, a point read found an entry that `isEmpty`, `clear` and the export did not see.

**Cause.** Merges dropped expired entries without telling the cache, which assumed that an expired cell stays expired.

**Fix.** See [power-2](power-2-new-replica-after-lower-watermark.md). A cached cell is checked against the shard's watermark, and the shard abandons its cached entries before that decreases.

**Test.** `ReclamationTest.omitsReclaimedEntriesFromEntryCache`. **Cost.** The cache is cold after an edit; not measured.

**A test that reclaims.** Since known-49, the finder's script passes without reclaiming anything, and in the test the one expired entry was too small to cause a merge.
The test now has a second case, in which all entries expire. It requires that the entry came from the cache, that a merge freed over 90% of the used bytes, and that a scan is empty.
Both cases read the reclaimed value if `WriteBuffer.preserveReclamation` keeps the cached entries.

On real processes, the finder's script got the 52 further records of power-2's, and had to find an empty export: all 180,000 entries were reclaimed. It passed, and without
that line 566 of 1,010 reads found a reclaimed entry. One run each.
