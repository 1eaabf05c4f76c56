# logs-3: `status` describes a new cluster before the first storage node reports (open)

**Found by** a model's [independent test](../checks/history3.md), as the limit of [history3-2](history3-2-commands-during-restoration.md).

**Symptom.** All coordinators have lost their logs, and no storage node has reported. `status` without `--job` says "Waiting for a worker", or describes the job of the first worker that registers. Commands that need a job's record get 503 or fail.

**Cause.** The leader's log is empty and it has no report, exactly as in a new cluster whose storage nodes have yet to start.

**Considered, not built.** A 503 until the first report. A new cluster would then have no status while its storage nodes are misconfigured, which is when an operator needs one. With a timeout, the same answer only comes later.

**A second case**, from [a later test](../checks/logs.md). No running storage node has a backup of a lost job, and it has no worker. `status` waits for a worker, `checkpoints` prints none with exit code 0, and `skip` says "No job has been created yet".
A worker's registration gives the job a failed record, whose status names the loss. The leader knows of the lost job, so a fix is possible; there was no time to attempt it.

**Tests.** `LostJobAnswersTest.describesNewClusterBeforeFirstReports` and `deniesJobWithoutBackupAndWorker`.
