# tools-5: a second import rewound a job that had not run since the first

**Found by** a model's independent test of the operator's tools.

**Symptom.** Importing the newest export and then an older one repeated all results between them, without `--repeat-output`.

**Cause.** The guard read the last checkpoint of the history, which is empty after an import or a restoration from a backup.

**Fix.** It reads the positions of the recovery point, from `GET /output`.

**Test.** `ImportGuardTest.refusesRewindOfAddedPartitionAndOfJobThatHasNotRun`.

**Cost.** None.
