# `clear` of expired elements made a valid record a dead letter

**Found by** a model's independent test of the limits. A list had 280,000 expired elements under a key of 1,000 bytes, and read as empty. Its `clear` exceeded the write limit, unless storage had reclaimed them first.

**Cause.** [A clearing deletes expired elements](replicas-2-cleared-elements-return.md), and those deletes counted toward the 256 MiB above which a record is at fault.

**Fix.** No delete of a stored element by `clear` counts toward that limit, for a record or a segment. Segments are staged and applied in parts, so storage needs no such limit. The result no longer depends on reclamation.

**What remains.** The deletes are in the worker's memory. Above a quarter of the heap, or 1 GiB, the attempt fails with the record's offset, and nothing is discarded. Only a range delete in the segment would remove that limit.
Omitting the expired ones was rejected: a lower watermark would restore them.

**Test.** `TaskMemoryTest.clearsCollectionWhoseDeletesExceedWriteLimit`.

**Cost.** None.

**Open.** `TaskMemoryTest.failsToClearCollectionWhoseKeysExceedQuarterOfHeap` shows the limit. A range delete would change segments, memtables, runs, repairs and exports. Deletes over several epochs would let a checkpoint hold half
of a `clear`. Neither was built.
