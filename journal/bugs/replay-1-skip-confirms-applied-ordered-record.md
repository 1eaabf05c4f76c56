# replay-1: `skip` confirmed an ordered record that the job had applied

**Found by** a model that tested the fix of elastic-5, with aligned checkpoints. A record failed behind `orderByEventTime` during an outage, and was then applied and published. `skip` exited with 0, and `status` listed the record as skipped.

**Cause.** For an operator with an ordering, the leader accepted the last failure as evidence that the record is still stored. That failure outlives its attempt. The fix of features-13 brought this in; 0.4.0 refuses the command.

**Fix.** Only a halt with that failure is evidence. While an attempt runs, the request waits up to 5 s for the record to fail again, and is then refused.

**Rejected.** Comparing the record's time with the committed watermark: a failure names neither the time nor the key group, and a chained operator knows neither.

**Tests.** `SkipScenarioTest.refusesOrderedRecordThatWasAppliedAfterItsFailure`, and `skipsOrderedRecordDuringAttemptThatRepeatsItsFailure` for the valid use.

**Cost.** If a restart takes over 5 s to reach the record, or all workers have ended during an attempt, the command must be repeated when the record has failed again.
