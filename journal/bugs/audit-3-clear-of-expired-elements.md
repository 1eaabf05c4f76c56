# `clear` of expired elements made a valid record a dead letter

**Found by** a model's independent test of the limits. A list had 280,000 expired elements under a key of 1,000 bytes, and read as empty. Its `clear` exceeded the write limit, unless storage had reclaimed them first.

**Cause.** [A clearing deletes expired elements](replicas-2-cleared-elements-return.md), and those deletes counted toward the 256 MiB above which a record is at fault.

**Fix.** No delete of a stored element by `clear` counts toward that limit, for a record or a segment. Segments are staged and applied in parts, so storage needs no such limit. The result no longer depends on reclamation.

Omitting the expired ones was rejected: a lower watermark would restore them.

**Test.** `TaskMemoryTest.clearsCollectionWhoseDeletesExceedWriteLimit`.

## Deletes above a quarter of the heap

**Symptom.** The deletes were still in the worker's memory. Above a quarter of the heap, or 1 GiB, each attempt failed with the record's offset.

**Fix.** Where a record would fail, its scan ends, and one entry of `PrefixDeletes` replaces the deletes of each cleared collection. The task deletes the cached entries itself.
Each replica scans the collection when it applies the segment, and passes the deletes to the store as further parts. So memtables, runs, repairs and exports are unchanged, and so is each `clear` that worked before.
Two neighbors needed a change:

- A lookup counted as final if no staged entry had its key's prefix, which a prefix delete's own key lacks.
- A segment in parts was merged with one read buffer per part. Its size now has no limit, so every 128 parts are combined.

**Rejected.** Deletes over several epochs would let a checkpoint hold half of a `clear`. A prefix delete for each `clear` would move all those scans to the one thread that applies segments.

**Tests.** `TaskMemoryTest.clearsCollectionWhoseKeysExceedQuarterOfHeap` was the expected failure. `stopsScanOfClearAtWriteLimit` keeps its bound on the scan, and now expects an empty collection instead of the failure.
Also `PrefixDeleteTest`, `LookupTest.marksResultAsFinalUnlessStagedSegmentClearsItsCollection` and `LargeSegmentWriterTest.combinesRunsOfManyPartsAndKeepsTheirDeletes`.
`tests/repro/core/clear_exceeds_heap.py` clears 600 MB of keys with a heap of 512 MiB. It passed three times; release 0.4.0 reached attempt 17 in 120 s without passing the record.

With a prefix delete forced for each `clear`, `random_faults.py` found no violation in 105,000 records and 13 attempts, and `TaskPropertyTest` passed 1,500 seeds of each variant except one.
Seed 1475 with deferred timers also fails without this change: [its slow simulated scans](../checks/clears.md) exceed the test's 30 simulated minutes.

**Cost.** A node applies no other segment while it scans the collection. In that script, with three replicas on three cores, that took about 17 s, and output resumed after 27 to 45 s and one rollback for the burst; the rest was not traced.
Each applied segment gets one more pass over its keys, which was not measured. A node of release 0.4.0 does not know this entry, and shares no protocol with this one.
