# A checked exception bypassed dead letters

**Found by** a model's independent test of the job API. An undeclared `IOException` from a `map` or a body restarted the job without end.

**Cause.** Those guards caught `RuntimeException`. So did the Kafka decoder's, and the one that removes a half-written output record.

**Fix.** All catch `Exception`.

**Test.** `RecordOutcomeTest.coversCheckedException`

**Cost.** None.

**Superseded in 0.4.0** by [declared invalid records](formats-1-outage-becomes-dead-letter.md).
