# The first step of the watermark was never a jump

Found by a model's independent test of the fix of [known-49](known-49-early-record-destroys-state.md).

**Symptom.** After an import without watermarks, or a restart with an added operator, two records 30 days ahead and 1 ms apart let storage reclaim all state with a TTL.

**Cause.** A step from `Long.MIN_VALUE` had the size 0, so any further advance confirmed it. An import without watermarks started there. `keepWatermarks` returned there by dropping the progress:
for an added operator, for input added to a finished job, and for an extended import. So did a lowering before any confirmation. A new job hid a jump within its first epoch.

**Fix.** `keepWatermarks` keeps the progress, or starts it at the old watermark if the checkpoint has none. An import without watermarks, and a lowering before any confirmation,
start at `ReclaimProgress.UNCONFIRMED`, whose first step counts as a day. A new job measures from the first watermark that a task receives, instead of that at the end of its first epoch.

Keeping the progress is not enough: an added operator that catches up from an added source is below the old limit, and would have no protection. If its first watermark is below that limit,
the progress starts again there. So a checkpoint now stores what the tasks report, even if the stored progress was further.

**Rejected.** Counting every first step as a day: each new job, and each job with an added operator, would keep all expired state for a day.

**The very first watermark.** No earlier watermark shows its step, so a first version of this fix let any advance confirm it. But a task knows the event time of each entry with a TTL that it writes.
`ReclaimOrigin` keeps the earliest one and the first watermark, and the difference counts as a jump. Entries that are written after the first watermark count too, because the early record may come first; the limit then falls.
Tasks see different entries, so a checkpoint stores the widest jump of all. The former expected failure gave the task no entry, and so nothing to lose; it now writes one.

**Tests.** `OperatorWatermarksTest`, `RecoveryPointTest`, `ReclaimProgressTest.treatsFirstStepAsJumpAfterLoweringWithoutConfirmedWatermark` and `WatermarkScenarioTest.restoresAllStateAfterEarlyRecordAndAddedOperator` and `restoresAllStateAfterWrongFirstWatermark`.

**Cost.** After an import without watermarks, storage reclaims nothing for a day of event time or of processing time, whichever ends first. So does a job that writes an entry whose event time is a day before its first watermark, and for a shorter time after a smaller difference. Not measured.
