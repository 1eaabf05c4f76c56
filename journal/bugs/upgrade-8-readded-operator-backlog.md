# After a rollback, the backlog of an operator that was added again was late

**Found by** a model's independent test of upgrades. All 10 records that a source had received while it and its window operator were removed were in no window.

**Cause.** The catalog lists removed operators too. So the operator did not count as added, and its watermark had followed the job's.

**Fix.** The start of an attempt stores a removed operator's watermark (`EventTimeState.Kind.REMOVAL`). If the operator is declared again, the key groups' watermarks restart as for an added one,
and it continues from the stored one. The leader sets `StartAttempt.suspendsRemovedOperators`, so that entries of earlier releases replay as they were applied.
An operator that an earlier release removed has lost its timers up to the job's watermark, so it is suspended at that one.

**Rejected.** Restarting without a watermark: a record for a window that had fired, within its allowed lateness, would not fire it again.

**Test.** `RemovedOperatorTest.acceptsBacklogOfOperatorThatIsDeclaredAgain`

**Cost.** One more field in a Raft entry, one more kind of watermark, and one watermark per key group and removed operator.
