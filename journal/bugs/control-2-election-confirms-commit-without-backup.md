# control-2: an election confirmed a checkpoint that had no backup

**Found by** a model's independent test of the fix of known-6. A model's review of that fix found the stops and imports.

**Symptom.** The backups' writes stalled, and a new election announced the commit that the leader had held back. All nodes then crashed, and two coordinators lost their directories. The job stayed `FAILED`. No result was wrong.

**Causes.**

1. A follower applies each commit at once, so a new leader starts from state whose backup may not be synced.
2. Commands that change the cluster's record, such as the end of an import or a deletion, bypassed the wait. The storage nodes could delete the replaced job before any had synced that record.
3. A stop did not advance the backup's position. It neither waited for its backup, nor was it restored from one, so a stopped job could run again.

**Fix.** For 1 and 2, `BackupBarrier` queues the leader's messages until a holder has acknowledged each required position, or for 3 s. All messages pass one method, and their receivers see only a slow network. Admin responses wait for the same barrier.
For 3, a position has `isHalted`, which orders otherwise equal ones. It includes failed jobs, since a stopped job can fail in the same attempt, and a position must not go back.

**Rejected.**

- A follower holds the last commits back too. It cannot know which ones the leader has confirmed, and the last commit of a stopped job would block all later ones.
- Ordering equal positions by revision. A new leader at once records an incident, which uses the lost stop's revision again.

**What remains.** The limit of 3 s of [known-6](known-6-loss-of-all-copies.md). `/status`, `/cluster` and the dashboard do not wait, since clients find the leader through them.
A second stop of a job that is already stopped, which only adds the workers that must not resume it, has no position of its own.

**Cost.** Each election waits for one storage report and one sync, and each stop, import, deletion, job creation and change of the savepoint list for one sync; not measured. Without any holder of one job's backup, an election delays all jobs by 3 s.

**Tests.** In `CoordinatorLossScenarioTest`: `continuesAfterLossOfBothCopiesOfCommitThatNewLeaderHasInherited`, `delaysAdminResponsesOfNewLeaderUntilAckOrTimeout`, `confirmsStopOnlyWithBackup` and `restoresStopThatLogHasLost`. `LostJobScenarioTest.keepsConfirmedImportWhoseBackupWasDelayed`.
The expected failures are `failsToRestoreSecondStopThatLogHasLost` and `failsToReportOnlyCheckpointWithBackupInStatusOfNewLeader`.
