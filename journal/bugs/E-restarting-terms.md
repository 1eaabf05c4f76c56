# Group E: the random simulations never lost the coordinators' log

**Found by** a model's review of the fault tests.

**Symptom.** Raft terms only increased in random runs, so they could not find coordinator-4.

**Fix.** `RandomRun.runLogLossSeed` loses a random suffix of the log, or all of it and its terms, twice per run between the other faults. A quarter of the nodes lose power too, and all start in a random order.
Without the offset of the terms, 8 of 16 seeds fail. The loss waits until the other faults have ended and the backups have had 1 s, as the guarantee assumes.

The first 2,200 seeds found three bugs:

| Seed | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 2177 | A restore never ends. | The log had lost the end of an import whose job was later replaced. The import stayed, since no job of its name had been retired, and the next restore continued it on shards that the storage nodes had deleted. | The backup of the cluster's record deletes an import whose id it knows as deleted. | `LostJobScenarioTest.dropsImportWhoseEndAndLaterReplacementLogHasLost` |
| 1840 | The job fails although its backup is intact. | The log had lost a placement. The new leader completed a checkpoint before any storage node had reported, so neither the log nor the backup included the other. | Checkpoints and placements wait for the reports of two holders, as attempts already did. | `CoordinatorLossScenarioTest.completesNoCheckpointBeforeHoldersOfBackupHaveReported` |
| 1740 | A node that holds shards is destroyed. | The log had the decommission mark again, but not yet the job, so the node seemed empty. `cluster decommission` uses the same rule as the simulated operator. | `/cluster` says when its counts may be too low, and the command waits. The simulated operator waits too. | `LostJobScenarioTest.reportsUnknownShardsUntilLostJobIsRestored` |

Seed 2447 of the next 3,000 was an error of the test, which waited for a worker that had been refused. It then exempted all workers; now it exempts only one that awaits its restart after a refusal whose reason the simulation has checked.

**Cost.** A new leader that reaches fewer than two replicas of shard 0 completes no checkpoint, even if the workers reach them.

**Left.** A restored job has no list of checkpoints until it completes the next one.
