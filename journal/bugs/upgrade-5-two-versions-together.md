# Two versions of a job ran together

Found by a model's independent test of upgrades.

**Symptom.** After `cluster stop`, the first worker with the new jar resumed the job together with the old workers.

**Cause.** The fingerprint covered the graph and the arguments, but no code.

**Fix.** `JobCode` hashes the names and CRCs of the files on the job's class path, and the fingerprint includes the hash. Hashing whole jars would
tell two builds of one source apart; leaving out only the stopped attempt's processes would still mix versions in a restart without a stop.
With the hash alone, the idle old workers would refuse each new one, so those of a stopped or failed job now give way and exit.

**Limits.** Files in directories other than classes, and jars that only a manifest's `Class-Path` names, are not hashed.

**Tests.** `JobCodeTest`, `JobVersionTest.resumesStoppedJobOnlyOnWorkersOfNewVersion`, `UpgradeIT.runsEachJobWithOnlyItsOwnVersionAndArguments`.
**Cost.** A worker reads each jar's directory at its start (not measured). A rolling restart no longer changes a job's code.
