# A dead-lettered window kept its records for ever

**Found by** a model's independent test of the job API. After all windows had closed, 1,800 payments remained in the state and had reached no output.

**Cause.** A window fired and was removed in one invocation. The dead letter discarded the removal, and consumed the only timer.

**Fix.** `KeyContext.runOutputStep` discards only the output of a timer's window function. The dead letter's input is a `WindowResult` with the records or the accumulator, decoded again so that it lacks the function's changes.

**Failed attempt.** The harness's proxies ran the method's default implementation, so the fix worked in the engine and not in `JobHarness`.

**Test.** `RecordOutcomeTest.removesStateOfFailedWindow`, `DeadLetterTest.movesContentsOfFailedWindowToDeadLetter`

**Cost.** Such a dead letter's input is no longer a `Timer`. Windows that 0.2.0 has left behind stay until their key is erased.
