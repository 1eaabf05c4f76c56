# history3-1: a gateway answers 409 `job_replaced` after the coordinators have lost their logs

**Found by** a model's [independent test](../checks/history3.md): one lookup of `random_faults.py`, seed 3201. `tests/repro/core/lookup_during_restoration.py` delays the storage nodes' reports, and had 4 such answers; its control had none.

**Symptom.** No restore or import had run, but the open lookups failed with `job_replaced`. The gateway then had no view, so it gave 503 until the job was restored, although it can serve without a leader.

**Cause.** The leader told subscribers that a job does not exist unless a restoration was pending. None is pending before the first report of a storage node, nor while only nodes without the job's backup have reported.

**Fix.** The leader sends that notice only once it has compared its log with the storage nodes' backups, and none for a job that it knows to be lost. That covers the failed job that a worker creates under a lost job's name (read).
After 10 s without reports it cannot tell the cluster from a new one, so a reader also ignores the notices of a log without a history.

**Test.** `RestorationAnswersScenarioTest.servesLookupsWhileReportsAreDelayed` failed for both delays with "The cluster has no job".

**Cost.** A gateway that outlives its whole cluster gives 503 for the old view, instead of naming the missing job, until the new cluster has a job.
