# An upgrade's fallback left no worker

Found by a model's independent test of upgrades.

**Symptom.** One new worker died after the other had completed a checkpoint. The command killed that one, and the previous version was refused.

**Cause.** The fallback assumed that the new version had left no trace.

**Fix.** If the new version runs and has a checkpoint, it stays, and the command reports the dead worker. If the previous version fails and can no longer read
the state, the new one starts again; no test covers this second case.

**Test.** `UpgradeIT.keepsNewVersionIfWorkerDiesAfterItsFirstCheckpoint`. **Cost.** None.
