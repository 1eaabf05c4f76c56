# Two replicas whose disks other files had filled could not trim

Found by a model's review of the documents, and then shown on real processes with two tmpfs disks.

**Symptom.** The job stopped until an operator freed space, although each disk held a log that a flush would have made obsolete.

**Cause.** An unflushed log could be deleted after a flush, which needs space, or once both peers had flushed it. With two full disks, only one peer could.

**Fix.** A full peer's log also counts as a copy. Of several full nodes, only the one with the lowest name relies on the others' logs; they promise that in their reports, and discard nothing until it has flushed.
Two durable copies thus always remain. The first node flushes into the space that it has gained, and the next one follows. That also works for three full disks.

A failed flush closes the store, often before the peers have answered. So a full node requests none for 5 s, ignores seal notices, and refuses digests: the scrub had closed its store 0.3 s after each opening. A node that has discarded records flushes as soon as it has space.

**Rejected.** A preallocated reserve of the memtables' size would take up to 700 MiB of each disk.

**What is impossible.** The job needs two disks that hold the state, a flush and a merge. With logs of 39 MiB for 8 MiB of state and no other space, the job resumed for 16 s, until the store itself had filled the disk.
It then waited, lost nothing, and resumed by itself once the other file was deleted. A log that consists of one file, at most 64 MiB, cannot be trimmed on a disk without a free block either, because that file holds the job's fencing state.

**Tests.** `LogSpaceTest.trimsUnflushedLogsOfSeveralFullDisks` and `keepsTwoCopiesOnFullDisksWhileNoFlushSucceeds`.

**Cost.** On real processes with 194 MiB of unflushed log, the job and all replicas took about a minute to recover from two full disks; 0.2.0 did not in that time. A node whose flush has failed fetches the discarded records again.
 Until the first node has flushed, its shards have two durable copies instead of three.
