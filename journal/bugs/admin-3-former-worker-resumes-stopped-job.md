# admin-3: a stopped job resumed when an old worker returned after a leader change

**Found by** a model's independent test of the operator's tools.

**Symptom.** A worker was paused and replaced, the leader changed, and `savepoint create --stop` stopped the job. When the worker continued, the job ran again, and the savepoint could no longer be restored without repeated output.

**Cause.** A halt lists the processes that must not resume the job, from the attempt and the leader's sessions. A process that only an earlier leader had known counted as new.

**Fix.** A registration says whether the process has had an assignment, and such a process resumes no stopped or failed job. The exception is a job that stopped only because all its eligible workers left, which an excluded worker may resume as before.

**Rejected.** Counting each process as old that has seen the job running: a deposed leader can send that directive to a new one.

**Limit.** A process that was cut off before its first assignment, until after a leader change and the stop, equals a new one.

**Test.** `FormerWorkerScenarioTest.resumesStoppedJobOnlyForNewProcess`.

**Cost.** One field in the registration and in the halt.
