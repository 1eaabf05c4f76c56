# After a log loss on data of 0.2.0, a new job starts as failed (not changed)

Found by a model's reading of the code, in an independent test of the operator's tools.

**Confirmed from the code.** Without a backup of the cluster's record, `LogLossRecovery.planReservation` counts each id up to the highest reported one as lost. An id that was deleted never gets a backup, so it stays unnamed, and each new job name may be its name.

**Why it stays.** The nodes send the same reports if that job was deleted and if all its replicas are on nodes that are down, and without the record the set of nodes is unknown.
In the second case, a start on empty state would repeat the job's output. So only the operator can decide: `cluster delete-job` for the new name, which the runbook describes, lets it start.

**Test.** `LostJobScenarioTest.failsToForgetDeletedJobAfterLossWithoutClusterBackup` is expected to fail.
