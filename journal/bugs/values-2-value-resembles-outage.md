# An invalid value that resembled an outage stopped the job

**Found by** a model's independent test of the fixes of JSON, dead letters and exports. A constructor threw "status=500 must be between 0 and 99", and the job failed at that line in each attempt despite dead letters.

**Cause.** A fix of [formats-1](formats-1-outage-becomes-dead-letter.md) searched messages for phrases. Messages quote input, so a producer could choose a text that stops the job.

**Fix.** The phrases are gone. Classes, causes, suppressed exceptions and stack frames decide. `MalformedURLException` now describes invalid data, like `URISyntaxException`.

Ignoring only a phrase that the input contains was rejected: a message may quote a converted value, and an encoder has no input text.

**Tests.** `FailureAttributionTest.attributesInvalidDataToRecord` and `JsonErrorsTest.ignoresOutageThatOnlyTheInputDescribes`.

**Cost.** An outage that only a message describes becomes a dead letter, as in 0.2.0, if its class describes invalid data or it comes from a JSON deserializer. `FailureAttributionTest.keepsRecordIfOnlyTheMessageDescribesAnOutage` is its expected failure.

**Superseded in 0.4.0** by [declared invalid records](formats-1-outage-becomes-dead-letter.md).
