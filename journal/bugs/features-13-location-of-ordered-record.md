# features-13: a record that failed after `orderByEventTime` could not be skipped

**Found by** a model's independent test. The failure and the dead letter had partition and offset -1, and `keylane skip` refused the covered offset.

**Cause.** The record was stored without its location, and ran in a timer.

**Fix.** The timer's tag ends with the location, which the engine then uses for failures, dead letters and counts. The ordering omits a skipped record. The coordinator accepts a covered offset if it is that of the last failure, in an ordered operator.

**Left.** Records that 0.4.0 has stored have no location, and neither has a failure in a chained operator after the ordering. The last failure outlives its attempt, so a skip is also accepted, without effect, after the record has succeeded.
`SkipScenarioTest.failsToSkipOrderedRecordThatFailsInChainedOperator` shows the chained case. The stored location cannot simply replace a timer's: `ReplayMarks` and `LargeRecordBudget` take that field for an offset that a rollback reads again.

**Tests.** `SkipScenarioTest.skipsRecordThatFailsAfterOrderingHasStoredIt` and `TemporalOperatorTest.namesSourceLocationInDeadLetterOfStoredRecord`.

**Cost.** Each waiting record's timer has about 20 more bytes.
