# Upgrading one job changed the code of another

Found by a model's independent test of the operator's tools.

**Symptom.** After the upgrade of one job, each later worker of another job ran the new jar beside its old workers.

**Cause.** `cluster.json` had one class path for all jobs.

**Fix.** Version 2 of `cluster.json` has one per job, which also outlives `cluster stop`. Version 1 opens unchanged: its class path applies to each job without an entry.

**Tests.** `UpgradeIT.runsEachJobWithOnlyItsOwnVersionAndArguments`, `LocalClusterTest.readsVersionOneAndKeepsClassPathsOfFurtherJobs`. **Cost.** The new format version.
