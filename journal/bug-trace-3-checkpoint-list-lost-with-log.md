# The list of checkpoints is lost with the coordinators' log

**Found by** a model's independent test of the core, as trace-3. **Open.**

**How it showed.** After all three coordinators had lost their disks, `keylane checkpoints` listed none of the 437 earlier checkpoints. State and output were exact.

**Cause.** The backup on the storage nodes has the job's record, with its last checkpoint, but not its `CheckpointHistory`.

**Fix.** None was attempted. Each commit writes the whole backup, and the list has up to 4,096 outcomes with 500,000 offsets. So it needs an incremental backup in a new format.

**Test.** `CoordinatorLossScenarioTest.failsToListEarlierCheckpointsAfterLossOfLog` is the expected failure.
