# After a log loss on data of 0.2.0, a new job starts as failed (not changed)

Found by a model's reading of the code, in an independent test of the operator's tools.

**Confirmed from the code.** Without a backup of the cluster's record, `LogLossRecovery.planReservation` counts each id up to the highest reported one as lost. An id that was deleted never gets a backup, so it stays unnamed, and each new job name may be its name.

**Proof that no fix exists.** Take two clusters of 0.2.0 that lose all coordinator logs. In both, job 2 runs on the storage nodes A, B and C, and a worker of the job "new" then registers.

1. In the first, job 1 had another name and was deleted.
2. In the second, job 1 is "new", was placed on D, E and F before the others joined, and those three are down.

Release 0.2.0 keeps the id of a deleted job only in a storage node's memory, and deletes its log files and its backup. A backup of job 2 names no other job, and only the nodes of its own placement. So A, B and C hold the same kinds of files in both clusters, and send the same reports.
The destination does not help, since its progress is found by the job instance, which only the lost log and the backups on D, E and F have. Nor does waiting, since those may be down for any time.
The job must start in the first cluster, and must not in the second, where it would repeat its output on empty state. So only the operator can decide: `cluster delete-job` for the new name, which the runbook describes, lets it start.

Once this release has run, each storage node has the cluster's record, which lists the deleted ids.

**Test.** `LostJobScenarioTest.failsToForgetDeletedJobAfterLossWithoutClusterBackup` is expected to fail.
