# listed-12 (formats-1): a service's error response made a valid record a dead letter

**Found by** a model's test of the listed issues. A deserializer parsed a 503 response with a `JsonFormat`, or with a plain mapper and 600 nested causes. Five valid records became dead letters.

**Cause.** A nested format's `MalformedBytesException` counted as the job's declaration. A stack trace that the JVM had truncated before the job's frame counted as the format's own error.

**Fix.** A built-in format marks its exceptions, and those do not declare a record invalid from within a JSON or Avro callback. A Jackson error is the record's only if its trace reaches the call of the format, so a truncated trace, or one of another thread, keeps the record.

**The stack inspection remains.** These replacements were considered, and none was built:

| Option | Why not |
|---|---|
| Compare the error's parser with the record's | A deserializer's `JsonMappingException.from(parser, "service down")` and `context.readTreeAsValue(response)` name the record's parser. It was [tried and removed](formats-1-outage-becomes-dead-letter.md) before. |
| Wrap each callback that gets the parser or context | About ten kinds of Jackson handlers, also in a mapper that the job builds. A missed one loses records, whereas a missing frame now only restarts the job. |
| Require a declaration for each binding error of a type with any custom deserializer | An ordinary invalid field would restart such a job. |

**Functions and Kafka decoders** had the same loss: the exception of a format counted as a declaration, whichever bytes it described. The exception now carries the refused array, and
declares the record invalid only if the step's input has an array or string with that content. `RecordContent` searches it, only after a failure. Up to 256 bytes of framing may be missing, if they are the minor part.

| Rejected | Why |
|---|---|
| No format error in a function or decoder counts | `decodeRecords(record -> FORMAT.fromBytes(record.value()))` is documented, and would restart at each invalid record. |
| Compare the arrays' identity | `fromJson`, `copyOfRange` and the copies that protect a dead letter's input all make new arrays. |
| Accept any substring | An empty response, or `503`, occurs in valid records. |

**Tests.** `ServiceResponseTest.keepsRecordIfNestedFormatRefusesResponse` and `keepsRecordIfResponseCannotBeBound`; `discardsRecordOnlyIfFormatRefusesItsOwnBytes` there and in `DeadLetterTest`; `KafkaFormatsTest.rejectsUndecodableRecordButNotOneWhoseDecoderCannotReachAService`. The Avro change has no test of its own.

**Cost.** It needs complete stack traces; see [watermarks-1](watermarks-1-deep-invalid-json.md). Code that parses a derived or minor part of the record with a format must declare that error, or the job restarts.
