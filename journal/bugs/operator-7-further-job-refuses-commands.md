# operator-7 (0.4.0): the state commands refused a job without workers in a local cluster

**Found by** a model's test of the operator's tools. After `cluster add-job`, `cluster stop` and `cluster start`, `status` showed the further job as `STOPPED`,
but `state export` and `state erase` said "--job='audit' must be one of [ledger]".

**Cause.** Only a worker's settings had the job's arguments, and a start or a decommission removed that worker.

**Fix.** Before a worker leaves `cluster.json`, its settings are copied to `config/jobs/`. A command uses that copy while the job has no worker.
The workers of a failed `add-job` leave no copy, because their version never ran.

**Limit.** A directory that 0.4.0 has already restarted has lost those arguments. `cluster add-job` states them again.

**Test.** `LocalClusterTest.keepsArgumentsOfJobWithoutWorkers`, and `tests/repro/operator/stopped_further_job_refuses_commands.py`.

**Cost.** One file per job.
