# Each round of a schedule failed once a second job had registered

**Found by** a model's independent test of the operator's tools (operator-5).

**Cause.** Without `--job`, each request asked for the only job.

**Fix.** The schedule selects its job once: that of the configuration if the cluster has it, or else the only one.

**Test.** `UpgradeIT.runsEachJobWithOnlyItsOwnVersionAndArguments`. With the fix reverted, its schedule fails because the cluster has two jobs.

**Cost.** None.
