# A serde received tombstones

**Found by** a model's independent test of the connectors.

**Symptom.** `decodeValues(serde)` restarted the job without end, or invented a record, depending on the deserializer.

**Cause.** It relied on the deserializer to return null for null.

**Fix.** It skips a record without a value first.

**Test.** `KafkaFormatsTest.writesAndReadsValuesOfAFormatAndSkipsTombstones`.

**Cost.** None.
