# The list of checkpoints is lost with the coordinators' log

**Found by** a model's independent test of the core, as trace-3. It was open in 0.4.0, which this entry describes; [listed-11](listed-11-commit-without-backup.md) has the fix.

**How it showed.** After all three coordinators had lost their disks, `keylane checkpoints` listed none of the 437 earlier checkpoints. State and output were exact.

**Cause.** The backup on the storage nodes has the job's record, with its last checkpoint, but not its `CheckpointHistory`.

**Fix.** None was attempted. A backup is the job's record, replaced every 256 revisions, and the commands since then. Two options were examined in the code, and not measured:

- Replaying those commands recovers between none and 255 outcomes, so the list would still lose reported checkpoints.
- The whole list has up to 4,096 outcomes with 500,000 offsets. In the record, it would be sent and synced with each replacement, which a checkpoint waits for. It would also change the stored layout of `RestoreJob`, in the Raft log and the backup.

A complete fix needs a separate backup of the outcomes that no commit waits for, in a new format.

**Test.** The expected failure of 0.4.0 is now `CoordinatorLossScenarioTest.listsEarlierCheckpointsAfterLossOfLog`.
