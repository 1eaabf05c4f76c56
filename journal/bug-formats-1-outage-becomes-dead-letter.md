# A registry outage turned valid records into dead letters

**Found by** a model's independent test of files and formats. A schema registry refused connections for 8 s. With its serde in a sink or a state, 50 of 100 valid payments became dead letters.

**Cause.** Each exception became a dead letter. Only the Kafka decoder looked for outages.

**Fix.** `FailureAttribution` decides for every step, with two rules.

- A function must not block, so its exception is the record's unless a cause shows an outage. A failed `AsyncCall` is one.
- A codec (decoder, serializer, sink encoder) may call a registry. Its exception is the record's only if the first class in the chain
  that is not a mere wrapper describes invalid data. Otherwise the engine wraps it in `UnattributedException`, which passes through the job's function
  and which no dead letter covers. A stored value that cannot be read is always wrapped.

**Rejected.** One list of outage classes for all steps cannot be complete. One list of data errors for all steps would stop jobs whose functions reject
records with their own exceptions. Decoding an earlier record again as a control proves nothing, since registry clients cache schemas.

**Remains.** A function that blocks on a service, against its contract, and reports the outage without a network cause cannot be told from one that rejects its record.
Neither can a codec that reports an outage as `IllegalArgumentException`.

**Test.** `RecordOutcomeTest.keepsRecordIf*`

**Cost.** A record for which a codec throws a class of its own, or whose call always fails, now restarts the job until the code changes or the record is skipped.

**Expected failure.** `RecordOutcomeTest.keepsRecordIfCodecReportsOutageAsIllegalArgument`. An invalid record gives the same class and causes, so a rule that keeps this record restarts the job for each invalid one.
