# A closed connection turned valid records into dead letters

**Found by** a model's independent test of the fixes of JSON, dead letters and exports. A key serializer read its registry's response with a `DataInputStream`. The registry closed connections for 2 s, and 401 of 500 valid records became dead letters.

**Cause.** Since [clients-2](clients-2-parse-error-restarts-job.md), each `EOFException` of a parser counted as a truncated value.

**Fix.** A codec that writes a value has no input bytes that could be truncated. Its `EOFException` now keeps the record, in any wrapper but `MalformedBytesException`.

**Remains, with proof.** While a codec reads, `DataInputStream.readLong` throws an exception with the same class, message and frames for a closed socket and for a truncated value. The stream that has ended is not on the stack.
Keeping the record in both cases would restart a job with such a decoder for ever at one truncated value.

**Test.** `RecordOutcomeTest.keepsRecordIfEncoderReadsAClosedConnection`.

**Expected failure.** `FailureAttributionTest.keepsRecordIfDecoderParsesAClosedConnection`.

**Cost.** An encoder that parses a truncated binary field of its record restarts the job, unless it throws `MalformedBytesException`.

**Superseded in 0.4.0** by [declared invalid records](formats-1-outage-becomes-dead-letter.md).
