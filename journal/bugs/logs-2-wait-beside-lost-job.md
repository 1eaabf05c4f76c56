# logs-2: `cluster add-node` and `show --wait` never returned beside a job without a backup

**Found by** a model's [independent test](../checks/logs.md), from a lead of [another](../checks/history3.md): `tests/repro/core/commands_beside_lost_job.py`. 45ae6cef ([history3-2](history3-2-commands-during-restoration.md)) caused it.

**Symptom.** The coordinators' logs and all backups of a job were lost. Both commands waited until the script ended them after 40 s. `show --wait` returned once the job was deleted, and at once on 0.4.0.

**Cause.** They waited until the storage nodes had no shards that the log lacks. Those of a job without a backup stay until an operator acts.

**Fix.** The cluster's description also says whether the leader may still restore entries by itself, and the commands wait for that. `show` still says that data is unaccounted for, and a decommissioning still waits for it. If a worker has given the job a failed record, `add-node` waits for its moves, as in 0.4.0.

**Test.** The script failed before. `LostJobAnswersTest.reportsNoRestorationOfJobWithoutBackup` and `reportsRestorationBeforeFirstReports` check the new field.

**Cost.** `GET /cluster` has the further field `is_restoring_log`.
