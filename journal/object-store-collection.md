# Deleting shared runs without locks

Savepoints in object storage share their runs, and any number of commands may create, rewrite and delete them at once. Release 0.4.0 lost confirmed savepoints in three races
([erasure-2](bugs/erasure-2-concurrent-erasures-destroy-savepoint.md), [erasure-8](bugs/erasure-8-conflict-response-destroys-savepoint.md), [savepoints-7](bugs/savepoints-7-deletion-damages-repeated-savepoint.md)).
It took the existence of a references object as proof that nobody was deleting the runs that it names.

| Option | Verdict |
|---|---|
| Also check that an interrupted command's references still exist | Not enough. A command that is killed before that check leaves references to doomed runs, and a delayed PUT brings deleted references back. |
| Write references without retries, and name them in the manifest | It needs a second kind of request, and manifests of 0.4.0 name none. |
| A tombstone in the place of the manifest | A killed deletion leaves it, so each reader must know it. A delayed creation still succeeds after its removal. |
| One catalog object per parent, changed by conditional writes | It is the same problem again once the catalog is deleted, and 0.4.0's savepoints have none. |
| **Manifests are roots, and a collection announces its selection** | Chosen. Safety follows from the order of two writes and two reads, whatever happened to references before. |

The options were compared by reasoning; only the last was built. `RunPool` states the protocol. A creation repeats its check after the manifest, since a deletion may remove its references until then.

## Tests

`SharedStorePropertyTest` runs 40 commands per seed, four at a time, with kills, pauses, and delayed, repeated and unanswered writes. It calls the production storage, series and eraser, but neither `SavepointWriter` nor the S3 client,
and has no multipart uploads. 1,000 seeds passed. `BucketRaceTest` scripts single races.

| Planted bug | Failed seeds of 60 | `BucketRaceTest` |
|---|---|---|
| No commit id | 1 | Fails |
| Commands ignore announcements | 0 | Fails |
| No second read after the announcement | 0 | Fails |
| Manifests are no roots | 1 | Not run |
| Unconditional deletion of the manifest | 1 | Fails |
| Deletion of a manifest that was not seen | 7 | Not run |
| An unanswered write counts as refused | 1 | Not run |
| No check after the manifest | 25 | Not run |

The first interleaver paused all commands equally and briefly, so that no command overtook another, and it missed the ABA of erasure-2. Now a third of them have all the faults.
The first model counted a round twice if the schedule had kept it before its confirmation, and so failed one seed in which the operator had deleted the other savepoint. It now counts confirmed savepoints that are newer than any that the operator has deleted.

## The manifest's upload as a fence

Three limits remained of that design: [late requests](bugs/savepoints-7-deletion-damages-repeated-savepoint.md), a deletion that needed a write, and [the runs of earlier attempts](bugs/operator-6-failed-round-fills-backup-disk.md).
All three need a fact that a repeated request cannot restore. We had assumed that S3 has none, since an ETag depends only on the content, and no condition names a second object. That was wrong: the server chooses the id of a multipart upload, and a completed or aborted one never reopens.

| Option | Verdict |
|---|---|
| Tombstones of deleted names | A deletion would leave objects forever, and still need a write. |
| Requests without retries | A proxy may repeat them too. |
| Chains of conditional writes | A repetition of the whole chain has the same ETags. |
| The coordinators' list as the arbiter | Several clusters may share a parent. |
| Each attempt deletes all earlier ones | Rounds from cron that take longer than their interval would never complete. |
| **Each attempt opens the upload of its manifest first** | Chosen; `BucketCreation` states the protocol. An attempt counts as ended once the storage nodes lack its pin. |

Only the last was built. Announcements stay: the reads of a collection are no snapshot, so both can miss an object that passes from one savepoint to another.
Without an announcement, two such transfers lost the object, until [markers](bugs/uploads-1-refused-announcement-loses-run.md) showed them.

A creation, its repetition, an increment, an erasure, deletions and late completions gave the expected results on MinIO 2025-01-20 and SeaweedFS too. Amazon S3 was not tested.
S3Proxy 4.4.0 does not order an abortion against a completion that has begun, so a creation still checks its runs after the manifest.

`SharedStorePropertyTest` passed 700 seeds; its attempts are wrongly taken for ended or running half of the time. `BucketRaceTest` failed for each of seven planted bugs: no check of the former holder, of `isShareable` or of the open upload;
no abortion by a deletion; no deletion of ended attempts, or that of running ones; and a required announcement.

## Servers without conditional deletions

On a server without conditional deletions, a delayed DELETE can remove the manifest of a later savepoint with the same name. The manual promises the key `manifest.json`, and a deletion must remove it.
Such a server applies that request to whatever has the key, and cannot tell a repetition from the first. A client cannot revoke it either. Another name avoids it, which a schedule always chooses. That does not prove that the savepoint must be lost with the key, and [a copy under a unique name](bugs/uploads-3-delayed-deletion-of-manifest.md) now keeps it.
