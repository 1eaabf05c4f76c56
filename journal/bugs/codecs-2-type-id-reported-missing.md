# A type id was reported as a missing field

**Found by** a model's independent test of the formats and the record copier. Each valid line became a dead letter if the type property was also a required or primitive field. Release 0.2.0 read them.

**Cause.** Jackson consumes the id before `FieldNameCheck` sees the object.

**Fix.** The type property of the class, or of the enclosing property, never counts as missing. Jackson checks it itself.

**Test.** `WrittenInputTest.acceptsValidInput`.

**Cost.** None known.
