# recovery-5: a deleted job returned without its data

**Found by** a model's independent test of the fixes to recovery and imports.

**Symptom.** After the coordinators started on older directories, a new job of that name resumed the deleted one on empty shards, and hung.

**Cause.** The merge of the cluster's backup deliberately removed no job from the log, for fear of an id that was used twice.

**Fix.** It removes a job whose id the newer record has as deleted, if a job of that name was deleted too.

**Test.** `LostJobScenarioTest.deletesJobAgainWhoseDeletionLogHasLost`.

**Cost.** None.
