# elastic-4, elastic-5: `skip` refused a logged record, and confirmed an applied one

**Found by** a model's independent test of 0.4.0. A record that ended its worker could not be skipped. One that had failed, and was applied later, was confirmed as skipped.

**Cause.** For a covered offset, the leader accepted the last failure at any unaligned checkpoint, without its source. A crash reports no failure, and a failure outlives its record.

**Fix.** The command reads the unapplied records from the storage nodes (`ExchangeLogQuery`). If it finds the record, it sends the version of the log that it has read, and the leader accepts while that is current.
Without a version, the leader accepts only the record that has halted the last attempt, and waits for a replay that is running.

| Rejected | Fault |
|---|---|
| The leader reads the log. | Coordinators may not read keys or records. |
| Offsets of the applied records in each checkpoint | They give only bounds. |

**Wrong guess.** A first version read the log until a timeout. A running job deletes it within moments, so the read now ends as soon as a commit replaces the log.

**Left.** A log of 0.4.0 does not name its sources. For a job with several, only the failure is evidence there.

**Tests.** `LoggedRecordScenarioTest.skipsLoggedRecordWithoutFailureOnlyAtCurrentLogVersion` and `refusesSkipOfRecordThatWasAppliedAfterItsFailure`.

**Cost.** The skip of a covered offset reads the whole unapplied log. An unaligned checkpoint stores the source names.
