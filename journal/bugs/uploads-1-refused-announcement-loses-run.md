# uploads-1: a deletion whose write was refused could remove a shared run

**Found by** the author of [the fix that let deletions work without a write](savepoints-7-deletion-damages-repeated-savepoint.md), who listed it as an assumption. A model showed it on a cluster: a proxy refused only the deletion's PUT,
and held four of its reads while an increment replaced its base. The deletion exited with 0, and the last increment failed `verify`. With the fix, and with the write permitted, it verifies.

**Cause.** The reads of a collection are no snapshot. Without an announcement, both can miss a run that passes from a savepoint to its increment.

**Fix.** A command that shares runs replaces a marker in `keylane-runs`, between the write of its references and the check of the former holder. A collection without an announcement lists the markers before and after its second read, and repeats that read if one is new.
After 10 reads it fails, and deletes no run. The last marker goes with the last run.

| Rejected | Fault |
|---|---|
| Reading until two listings of the savepoints are equal | A listing is no snapshot either, so both can miss a holder. |
| One marker under a fixed name | A repeated PUT restores its former content, and a repeated DELETE removes a later one. |
| Announcing by the deletion of an object | The next increment would copy needed runs again, into a full bucket. |

**Test.** `BucketRaceTest.keepsRunThatIncrementsShareDuringCollectionWithoutAnnouncement`. `BucketUpdateTest` no longer counts the marker as a run; `SharedStorePropertyTest` still requires an empty bucket at its end.

**Cost.** One object of one byte per parent, three requests per increment, and one listing per collection.
