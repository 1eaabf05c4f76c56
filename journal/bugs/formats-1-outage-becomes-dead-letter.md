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

**Outages with the class of a data error.** A codec that reported an outage as `IllegalArgumentException` still lost records. Any sign of a service now keeps the record:

| Sign | Example |
|---|---|
| A cause that describes no invalid data | `catch (Exception e) { throw new IllegalArgumentException(e); }` around a client with its own exception class |
| A frame of an HTTP or registry client | A parse error for a proxy's error page |
| A suppressed outage | A failed fallback after a refused connection |
| An `EOFException` while a value is written | [values-1](values-1-closed-connection.md) |

A list of phrases in messages was a further sign, and was [removed](values-2-value-resembles-outage.md).

**Remains, with proof.** Codec A asks a registry that is down, and throws `new IllegalArgumentException("Unknown schema id")`. Codec B has a fixed table, and throws the same for a record whose id is wrong.
Class, message, causes and frames are equal. A's record must be kept, and B's must become a dead letter, as release 0.2.0 documents. Retries cannot separate them either: for any number of retries,
an outage can last longer. The same holds for a function that blocks on a service against its contract, and for a codec that parses a service's broken response itself.

Restarting for each such exception was rejected, since one invalid record would then stop each job that validates in its decoder or in a record's constructor. A control record that fails would prove an outage,
but the attempt after the restart has no control record.

**Tests.** `RecordOutcomeTest.keepsRecordIf*`, `FailureAttributionTest` and `JsonErrorsTest.distinguishesOutageOfDeserializerFromMalformedBytes`.

**Cost.** A record for which a codec throws a class of its own, also as a cause, or whose call always fails, now restarts the job until the code changes or the record is skipped.

**Expected failures.** `RecordOutcomeTest.keepsRecordIfCodecReportsOutageAsInvalidRecord` and `FailureAttributionTest.keepsRecordIfOnlyTheMessageDescribesAnOutage`.
