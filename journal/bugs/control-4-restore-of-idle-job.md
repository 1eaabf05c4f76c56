# control-4: a restore was refused after an idle job had restarted

**Found by** a model's independent test of the operator's tools.

**Symptom.** After an upgrade of an idle job, a restore of its savepoint was refused with "has published output up to epoch=524", although it had published nothing.

**Cause.** Each attempt stores a start marker with the epoch after its parent checkpoint, which hides where the last output was.

**Fix.** If the savepoint's job is still in this cluster, and its coordinators know of no output after the savepoint, progress up to its last checkpoint counts as no output. Another cluster has only the marker, and still refuses.

**Test.** `ImportGuardTest.acceptsRestoreOfJobThatHasRestartedWithoutOutput`.

**Cost.** None known.
