# Two versions of a job ran together

Found by a model's independent test of upgrades.

**Symptom.** After `cluster stop`, the first worker with the new jar resumed the job together with the old workers.

**Cause.** The fingerprint covered the graph and the arguments, but no code.

**Fix.** `JobCode` hashes the names and CRCs of the files on the job's class path, and the fingerprint includes the hash. Hashing whole jars would
tell two builds of one source apart; leaving out only the stopped attempt's processes would still mix versions in a restart without a stop.
With the hash alone, the idle old workers would refuse each new one, so those of a stopped or failed job now give way and exit.

**Second fix.** At first only the classes of a directory counted, because it may hold a machine's configuration or data. Workers with different rule files
then ran together. Now each file counts, and a directory has the hash of the equal jar (`JobCodeTest.hashesDirectoryLikeJar`).
With `--class-path .` and the cluster's directory below it, each worker would have another version, so a worker refuses that and names the cause.
Omitting that directory from the hash would not suffice: the job's output is often beside it.

**Tests.** `JobCodeTest`, `JobVersionTest.resumesStoppedJobOnlyOnWorkersOfNewVersion`, `UpgradeIT.runsEachJobWithOnlyItsOwnVersionAndArguments`.
**Cost.** A worker reads each jar's directory at its start (not measured). A rolling restart no longer changes a job's code.
