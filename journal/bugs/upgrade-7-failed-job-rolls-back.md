# An upgrade could not repair a failed job

Found by a model's independent test of upgrades.

**Symptom.** With fewer workers than expected, the corrected version was rolled back before it had an attempt.

**Cause.** The status stayed `FAILED` while the leader waited for more workers, and commands take a `FAILED` of 5 s for a new failure.

**Fix.** The status is `RESTARTING` as soon as a new process is admitted. This also serves `cluster start` and `run`.

**Test.** `JobVersionTest.reportsNoEarlierFailureWhileNewWorkerWaitsForOthers`. **Cost.** None.
