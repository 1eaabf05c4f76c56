# history3-2: commands describe an empty cluster until a lost log is restored

**Found by** a model's [independent test](../checks/history3.md). Exports and an erasure of its random runs failed with "No job has been created yet", and `cluster add-node` returned before any move.
`tests/repro/core/commands_during_restoration.py` shows the rest; its control passes.

**Symptom.** All coordinators have lost their logs. For about a second, or 30 s if a storage node is down, `savepoint list` and `checkpoints` print nothing, `cluster show --wait` prints nodes without shards,
and `status` waits for a worker. `cluster stop` finds no running job, and `savepoint delete` leaves the savepoint listed. All exit with 0.

**Cause.** Only the routes of imports, erasures and decommissioning asked whether a restoration was pending. The others answered from the empty log.

**Fix.** `JobControllers.requireRestoredLog` precedes each answer that a job or checkpoint does not exist, and each list of savepoints. It gives 503, which commands repeat for 10 s.
`cluster show` says that the coordinators have yet to account for the data, `--wait` and `add-node` wait for that, and `cluster stop` exits with 1.

**Test.** `RestorationAnswersScenarioTest.refusesRequestsWhileWaitingForLastHolder` and `refusesRequestsBeforeFirstReports` failed before. Only the script covers the three `cluster` commands.

**Cost.** A new cluster with fewer than two storage nodes names a wrong job only 10 s after its election.

**Limit.** `status` without a job's name describes a new cluster until the first storage node has reported, since nothing distinguishes the two until then ([logs-3](logs-3-status-before-first-report.md)).
