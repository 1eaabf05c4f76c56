# A large `clear` exhausted the worker's heap

**Found by** a model's review, as a lead, and reproduced on a local cluster. A `clear` of 15 million map entries, whose deletes are within the 256 MiB of a segment, ended a worker with the default heap.
So did one of 4 million list elements on a heap of 384 MiB. Expired elements count too, since [a clearing deletes them](replicas-2-cleared-elements-return.md).

**Cause.** A delete of about 20 bytes existed as a collected key, in the write set, in the cache and its index, and in the collection's recent writes: about 200 bytes. The write limit was checked after the whole scan.

**Fix.**

- The scan writes each delete directly into chunks, and stops at a quarter of the heap. The attempt then fails with the offset of the record.
- Above 1/128 of the task's cache, the deletes of uncached keys go directly to the segment. The cache and the collection's view keep only the prefix, pinned like a write. The random runs have caches from one byte up, and so use both paths.
- Small puts and timers cannot bypass the cache. A record whose entries would fill half of the heap now fails the attempt with its offset. This limit is new, and is from a calculation of 128 or 256 bytes per entry.

**Rejected.** A range delete in the segment would remove the limit for `clear`, but changes the log, the store, repair and savepoints.

**Test.** In `TaskMemoryTest`: `clearsLargeCollectionWithoutCachingItsDeletes`, `stopsScanOfClearAtWriteLimit` and `namesRecordWhoseSmallEntriesExceedSmallHeap`. Both cases on the cluster now finish, each with one rollback for the bytes that it scans.

**Cost.** A cache miss is compared with each pinned prefix; usually there is none. Not measured.
