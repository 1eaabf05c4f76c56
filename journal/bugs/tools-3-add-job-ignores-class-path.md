# add-job ran the first job's code

Found by a model's independent test of the operator's tools.

**Symptom.** `add-job --class-path v2` ran version 1.

**Cause.** The entries were appended to the shared class path.

**Fix.** [One class path per job](tools-2-upgrade-changes-other-job.md). Without the option, a job keeps its previous one, and a new job gets that of the first.

**Test.** `UpgradeIT.runsEachJobWithOnlyItsOwnVersionAndArguments`. **Cost.** `--class-path` must name all of the job's libraries.
