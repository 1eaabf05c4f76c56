# features-13: a record that failed after `orderByEventTime` could not be skipped

**Found by** a model's independent test. The failure and the dead letter had partition and offset -1, and `keylane skip` refused the covered offset.

**Cause.** The record was stored without its location, and ran in a timer.

**Fix.** The timer's tag ends with the location, which the engine then uses for failures, dead letters and counts. The ordering omits a skipped record. The coordinator accepts a covered offset if it is that of the last failure, in an ordered operator.

A chained operator gets the stored location in a separate field of the exchanged record. It cannot replace the timer's offset of -1: `ReplayMarks` and `LargeRecordBudget` take that field for an offset that a rollback reads again.
The coordinator also accepts the failure of an operator that has an ordered predecessor. Both operators share each checkpoint, so the record still waits in the ordering.

**Left.** Records that 0.4.0 has stored have no location. The last failure outlives its attempt, so a skip is also accepted, without effect, after the record has succeeded.

**Tests.** `SkipScenarioTest.skipsRecordThatFailsAfterOrderingHasStoredIt` and `skipsOrderedRecordThatFailsInChainedOperator`, and `TemporalOperatorTest.namesSourceLocationInDeadLetterOfStoredRecord`.

**Cost.** Each waiting record's timer has about 20 more bytes, and so has each output for a chained operator. Any other record of a chained job has one more.
