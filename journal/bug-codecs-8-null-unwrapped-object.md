# A class with a null unwrapped object could not read its own JSON

**Found by** a model's independent test of the formats and the record copier. The line became a dead letter. Release 0.2.0 read it.

**Cause.** The unwrapped class's primitive fields were mandatory although Jackson writes none of them for null.

**Fix.** They are mandatory only if one of its fields is present. A row of `DeclaredInputTest` expected the refusal; it now has another field of the unwrapped object.

**Test.** `WrittenInputTest`.

**Cost.** If all fields of an unwrapped object are misspelled, it counts as absent, as in 0.2.0. A similar name cannot decide that, since it may belong to another unwrapped object.
