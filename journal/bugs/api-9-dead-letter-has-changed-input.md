# A dead letter had the record as the failed step changed it

**Found by** a model's independent test of the job API. Each dead letter included the fee that its step had added before it threw. That step's `countRecord` stayed too.

**Cause.** The function and the dead letter shared one object, and counts bypassed the invocation's effects.

**Fix.** A guarded stateless function gets a copy. A keyed record keeps its bytes, from which the dead letter's input is read. An invocation collects its counts, and reports them after its last callback.

**Test.** `RecordOutcomeTest.passesUnchangedInputToDeadLetter`, `DeadLetterTest.discardsCountsOfFailedRecord`

**Cost.** With dead letters and mutable records: one more copy after a source, and the bytes of each pending record. Not measured.
