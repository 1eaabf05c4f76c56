# An Error of a file source's deserializer ended the process

**Found by** a model's independent test of the connectors. A regular expression overflowed the stack, and nothing named the line.

**Cause.** The parser threads caught only exceptions.

**Fix.** An `Error` other than `OutOfMemoryError` is kept with its line, and stops the job with the file and line number, so that `keylane skip` applies. It is no dead letter, since the record may be valid.

**Test.** `JsonLinesSourceTest.namesTheLineWhoseDeserializerThrowsAnError`.

**Cost.** None.
