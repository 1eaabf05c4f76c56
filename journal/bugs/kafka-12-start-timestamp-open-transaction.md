# A start at a timestamp processed earlier records

**Found by** a model's independent test of the Kafka connector.

**Symptom.** With a transaction open, a new job processed 101 records from before `startAtTimestamp`.

**Cause.** A search of committed records finds nothing at or above the last stable offset, and the job then started there.

**Fix.** The search includes uncommitted records, and falls back to the high watermark. Fetches still skip aborted records.

**Test.** `KafkaSourceTest.startsAtTimestampBehindOpenTransaction`.

**Cost.** None.
