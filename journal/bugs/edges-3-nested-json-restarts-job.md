# Deeply nested JSON from Kafka restarted a job forever

**Found by** a model's independent test of the connectors and codecs. A value with 950 levels overflowed the stack, and nothing named its offset.

**Causes.** The default stack is too small for Jackson's limit of 1,000 levels. And only the file source [kept the location of an `Error`](connectors-10-deserializer-error.md).

**Fix.** Nodes and commands have stacks of 8 MiB. An `Error` of a Kafka decoder, such as an overflow in a recursive Avro schema, stops the job with the record's offset, so that `keylane skip` applies.

A dead letter was rejected: whether a stack overflows depends on what the JVM has compiled, and not only on the record.

**Tests.** `JvmOptionsTest.hasStackForJsonAtItsNestingLimit`, `KafkaFormatsTest.locatesRecordWhoseDecoderThrowsAnError`.

**Cost.** Address space only, unless a thread uses its stack.
