# listed-11, control-2, trace-3: what two lost coordinator logs lose

**Found by** independent tests by models (`reported_checkpoint_without_backup.py`; seed 41 of the consistency test), and listed as
assumptions in 0.4.0, with four expected failures in `CoordinatorLossScenarioTest`.

| Id | Symptom after two lost logs | Cause | Fix |
|---|---|---|---|
| listed-11 | Checkpoints that `status` had shown, and whose output was published, were gone, and the job failed. | After 3 s without an acknowledgment of its backup, the leader announced commits anyway. | Nothing is announced before a storage node has synced it. After 1 s the backup is sent again, and to all storage nodes. |
| control-2 | A new leader's `status` showed a checkpoint that was then lost. | That route never waited, because clients find the leader through it. | It waits up to 0.5 s, and otherwise shows the checkpoint before the last. No checkpoint is proposed while the job lacks a backup, so that one has one. |
| control-2 | A confirmed second stop was lost, and a waiting worker resumed the job. | It did not change the backup's position, so nothing waited for it or restored it. | The job counts such stops, and the position includes the count. |
| trace-3 | The list of checkpoints was empty. | A backup had only the job. | It has the list too, and the commands after it extend the list. |

**Rejected:** holding the commit itself until its acknowledgment. Commands apply in order, and a later one may be the only way out:
the restoration of a newer backup, which makes the holders ignore this one, or the deletion of the job. So after 3 s the commit is
applied, and all messages and confirmed admin responses wait instead. Delayed messages are dropped after 10 s.
If every storage node reports a failed disk, a job's deletion is sent without a backup, since nothing else may free the space for one.

**A bug of the fix.** Seed 15 of `StoreSimulationTest` then stalled for good. A restarted storage node ignores backups until a directive has named
the cluster's history, and the directives waited for a backup; the old timeout had hidden that cycle. The leader now names the history in a
message of its own while it delays the others (`continuesWhenAllHoldersRestartWhileDirectivesWaitForBackup`).

**A wrong guess.** With the list in each backup, the coordinators' tests took over ten minutes: their storage nodes never report a
backup, and got a whole one for each report. The backoff of overload-2 ended that.

The first version counted each stop when it was applied. A coordinator that replayed a stop of 0.4.0 would then have had another count than one
whose snapshot included it, so the command now carries the count.

**Tests.** The four expected failures are regular tests of `CoordinatorLossScenarioTest` now, with longer outages and older lists.
`announcesNothingDuringLongOutageOfBackupsAndThenContinues` and `JobBackupTest` are new.

`DiagnosisScenarioTest` required that a job keeps running while all coordinators are cut off from the storage nodes, which is this bug.
With the same faults and times it now requires `STALLED`, and a diagnosis that names the same nodes: `LEADER_CUT_OFF`, since `LINK_DOWN` says that output flows.

**Cost.**

- While the leader reaches no storage node with a working disk, no job publishes, although the workers may reach them. Admin routes other than the status and the dashboard time out.
- `status` then takes 0.5 s longer, and its last checkpoint can be one earlier than a previous leader's.
- Every 256th commit also sends the list of up to 4,096 outcomes to three nodes.
- Coordinator log format 5. Incidents are still not backed up, and the dashboard's own list of checkpoints does not wait for a backup.
