# A new replica had entries that the others had reclaimed

Found by a model's independent test of durability.

**Symptom.** After `state lower-watermark`, an added storage node answered with expired values that no other replica had.

**Cause.** An entry was reclaimed only by a flush or merge that happened to run under a high watermark. A replica that replayed the
log passed that watermark without one. Nothing recorded what had been reclaimed, so a lower watermark made the leftovers live.

**Fix.** Reclamation is now logical: an entry that is expired at a segment's watermark is deleted, whenever its bytes go.

- Each run and sealed memtable has a `reclaimedExpiry`, the highest watermark since it was written. Lookups, scans, merges and comparisons apply it.
- A segment with a lower watermark first seals the memtable and abandons the shard's cached entries, so entries before and after it never share a limit.
- The manifest (version 5), the run list of a snapshot and a savepoint's manifest (version 3) carry the limits. A snapshot captures them, because they rise later.
- The lowering no longer rewrites all expired entries. Replicas can differ only in what an earlier release has reclaimed, or by divergence, and there the majority decides.

**Rejected.** Keeping the shard's watermark monotonic: an added operator legitimately writes below it. A cutoff that the lowering commits: it leaves
erasures and added operators, which also lower the watermark, uncovered.

**Tests.** `StateStoreContract.keepsReclaimedEntriesDeletedAfterWatermarkDecreases` (four of its eight flush patterns failed), `ReclamationTest`.

**Cost.** A lookup decodes one expiry time more. Each edit flushes all memtables and empties the entry caches. Neither was measured.
Stores and savepoints of earlier releases have no limits, so their runs start at the shard's stored watermark.

**The finder's script.** It needs one early record to make storage reclaim, which the fix of known-49 prevents, so it now ends as incomplete. Its replacement has the same checks, and
follows the early record with 52 more, each three hours later, which confirm the jump. It fails on 0.2.0. A model that wrote neither judged it as strict. The scripts of power-3 and
storage-2 still pass, but reclaim nothing without the same addition.
