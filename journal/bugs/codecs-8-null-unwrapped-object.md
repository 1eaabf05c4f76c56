# A class with a null unwrapped object could not read its own JSON

**Found by** a model's independent test of the formats and the record copier. The line became a dead letter. Release 0.2.0 read it.

**Cause.** The unwrapped class's primitive fields were mandatory although Jackson writes none of them for null.

**Fix.** They are mandatory only if one of its fields is present. A row of `DeclaredInputTest` expected the refusal; it now has another field of the unwrapped object. A second review confirmed that: the old row was the class's own JSON, and the new one still shows a missing primitive under its prefix.

**Test.** `WrittenInputTest`.

**Cost.** An unwrapped object whose only fields are unknown counts as absent, as in 0.2.0, unless one [resembles a missing field](known-28-misspelled-fields-and-malformed-text.md).
