# core-2: an operator that was declared again had lost its ordered records

**Found by** a model's independent test. All records that waited in `orderByEventTime` were gone.

**Cause.** They had a TTL of 1 ms, and storage reclaims by the watermark of the remaining operators.

**Fix.** A waiting record and its key's sequence do not expire. The timer deletes the record, and `runDespiteDeadLetter` repeats that after a dead letter. The sequence expires once its latest time is delivered; otherwise a new record could replace a waiting one.

**Left.** Records that 0.4.0 stored keep their expiry. The records of a join and partial matches still expire by their TTL while their operator is removed: `RemovedOperatorTest.failsToKeepRecordOfJoinThatIsDeclaredAgain` and `failsToKeepPartialMatchOfOperatorThatIsDeclaredAgain`. Storage has one watermark for all states.

**Test.** `RemovedOperatorTest.keepsOrderedRecordsOfOperatorThatIsDeclaredAgain`.

**Cost.** One more read, one delete and up to one write per ordered record. Not measured. The records of a removed ordering stay in storage.
