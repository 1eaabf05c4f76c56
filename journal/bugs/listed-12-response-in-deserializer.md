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

**Left.** A function, Kafka decoder or record constructor that parses a response with a built-in format must still wrap the exception, since it may equally parse the record's own bytes. `guarantees.md` states that, and `ServiceResponseTest.failsToKeepRecordIfFunctionParsesResponseWithFormat` shows it.

**Tests.** `ServiceResponseTest.keepsRecordIfNestedFormatRefusesResponse` and `keepsRecordIfResponseCannotBeBound`. The Avro change has no test of its own.

**Cost.** It needs complete stack traces; see [watermarks-1](watermarks-1-deep-invalid-json.md). A deserializer that parses part of the record with a nested format must declare that error.
