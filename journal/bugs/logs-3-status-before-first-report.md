# logs-3: `status` describes a new cluster before the first storage node reports (open)

**Found by** a model's [independent test](../checks/history3.md), as the limit of [history3-2](history3-2-commands-during-restoration.md).

**Symptom.** All coordinators have lost their logs, and no storage node has reported. `status` without `--job` says "Waiting for a worker", or describes the job of the first worker that registers. Commands that need a job's record get 503 or fail.

**Cause.** The leader's log is empty and it has no report, exactly as in a new cluster whose storage nodes have yet to start.

**Considered, not built.** A 503 until the first report. A new cluster would then have no status while its storage nodes are misconfigured, which is when an operator needs one. With a timeout, the same answer only comes later.

**Test.** `LostJobAnswersTest.describesNewClusterBeforeFirstReports`.
