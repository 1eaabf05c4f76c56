# A decoder's outage with an unlisted class produced dead letters

**Found by** a model's review of the documents, where it was a caveat. A `SerializationException` caused by a plain `IOException`, as for HTTP status 503, was taken for an invalid record.

**Cause.** `DecodingSource` listed the outage classes, and discarded the record for all others.

**Fix.** It now needs evidence of invalid data; see [the attribution of failures](formats-1-outage-becomes-dead-letter.md). A bare `SerializationException` is evidence only if one of Kafka's own serdes threw it, or if it is Confluent's "Unknown magic byte".

**Test.** `KafkaFormatsTest.rejectsUndecodableRecordButNotOneWhoseDecoderCannotReachAService`

**Cost.** A decoder must throw a listed class, such as `MalformedBytesException`, to get a dead letter.

**Superseded in 0.4.0** by [declared invalid records](formats-1-outage-becomes-dead-letter.md).
