# A dead letter had the changes of its Kafka decoder

**Found by** a model's independent test of the connectors and codecs. A serde removed its type header before it failed, so the dead letter could not be replayed. A decoder that decrypts in place would have put plain text there.

**Cause.** The decoder and the dead letter got the same mutable record.

**Fix.** A decoder or serde gets a copy of the key, the value and the headers. A `Serializer` only reads, and gets none.

**Test.** `KafkaFormatsTest.rejectsRecordWithoutChangesOfItsDecoder`.

**Cost.** One copy per record with `decodeRecords` or a serde; not measured.
