# An upgrade returned a resumed job to its former arguments

Found by a model's independent test of the operator's tools.

**Symptom.** After `add-job` had resumed a job with other arguments, `cluster upgrade` brought the old ones back.

**Cause.** The job's dead workers stayed in `cluster.json`, and commands read the settings of its first worker.

**Fix.** The new workers replace the dead ones in one write of the manifest, which a failed start undoes. `add-job` also no longer copies another job's confirmed removals.

**Test.** `UpgradeIT.runsEachJobWithOnlyItsOwnVersionAndArguments`. **Cost.** None.
