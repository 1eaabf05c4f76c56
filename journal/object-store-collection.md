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

## What remains

- A manifest write that arrives after its savepoint's deletion leaves a manifest without runs. No command has confirmed that savepoint since, and a schedule does not count it.
- On a server without conditional deletions, a delayed DELETE can remove the manifest of a later savepoint with the same name.
- By reasoning, three delayed requests can still damage a savepoint that reuses a deleted one's name: the PUTs of its former references and of a run arrive before its creation, and a repeated DELETE of that run afterwards.
