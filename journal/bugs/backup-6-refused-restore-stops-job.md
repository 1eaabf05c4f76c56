# backup-6: a refused `restore --replace` left the job stopped

**Found by** a model's independent test of the data tools.

**Symptom.** The restore said that no job's state had changed, but the job stayed `STOPPED` until a worker was restarted.

**Cause.** The command stops the job before its last check, and only a new worker process resumed a stopped job.

**Fix.** That stop lets any worker resume the job, and the leader starts no attempt while the command reports. So a refusal, a failure and a kill all end it.
Resuming from the command would not cover a kill. The hold is not replicated, so the last commit also requires that the job has completed no checkpoint since the check.

**Test.** `StoredStateTest.resumesJobThatWasStoppedForImportWhenImportEnds`.

**Cost.** None.
