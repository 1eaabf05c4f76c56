# operator2-4: an erasure still omitted savepoints of the job's former name

**Found by** a model's independent test of the fix of [operator-3](erasure-5-renamed-operator-stays-in-savepoint.md) (`tests/repro/operator/renamed_job_keeps_erased_key.py`, cases `reused` and `export`).

**Symptom.** A job had moved to another name, and its predecessor was deleted. An erasure exited with 0 and left the key in the predecessor's savepoint, if a new job had taken the former name, or if the exported instance had written no savepoint itself.

**Cause.** All savepoints of a name counted as those of the job that has it now, and so stayed out. And only imports and savepoints recorded which name an instance had.

**Fix.** A deleted or replaced job leaves a link to its instance. Of another existing job's name, only the instances that restores and imports connect to that job stay out, so a shadow job's erasure still spares its original's savepoints.
If 0.4.0 has imported or restored that job, nothing records its predecessors, and all savepoints of its name stay out as before. An erasure now [names those](operator3-2-erasure-omits-shared-savepoint.md).

**Tests.** `SavepointRegistryTest.listsSavepointOfDeletedJobButNotOfLaterJobWithItsName`, `listsSavepointOfFormerNameWhoseLastInstanceHadNone` and `listsNoSavepointOfRestoredJobForShadowOfItsPredecessor`.
`listsNoFurtherSavepointOfLiveJobForItsShadow` gave the original another instance than its savepoints, which is the case of a reused name. It now has theirs.

**Cost.** A field in the entry that deletes a job, and a link of about 100 bytes per deletion or replacement.
