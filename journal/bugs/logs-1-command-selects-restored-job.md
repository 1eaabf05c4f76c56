# logs-1: a command without `--job` selected the first job that was restored

**Found by** a model's [independent test](../checks/logs.md), from a lead of [another](../checks/history3.md): `tests/repro/core/commands_with_one_restored_job.py`. No fix caused it.

**Symptom.** The coordinators of two jobs had lost their logs, and one job's restoration waited 30 s for a storage node. `skip` without `--job` changed the other job, and `status` and `checkpoints` described it. With both jobs, they are refused.

**Cause.** `JobControllers.findController` chose among the jobs in the log, although the cluster's record named a further one.

**Fix.** The lost jobs count too, so the command gets its usual refusal.

**Test.** `LostJobAnswersTest.selectsNoJobBesideLostOne` and the script failed before.

**Cost.** Beside a job that is lost for good, commands need `--job` until that job is deleted or replaced. The record must have been merged first: see [logs-3](logs-3-status-before-first-report.md).
