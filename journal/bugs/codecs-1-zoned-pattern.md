# A ZonedDateTime ignored its pattern

**Found by** a model's independent test of the formats and the record copier. An unchanged job of 0.1.0 failed each state write, and a sink changed its output to ISO text.

**Cause.** Since 0.2.0 the mapper writes zone ids. Jackson then writes with the pattern only for the shape `STRING`, but always reads with it.

**Fix.** `ZonedPatterns` writes with the pattern. Stored text that the pattern cannot parse is read as ISO text. Keys keep the bytes of the release that began to store them.

**Test.** `StoredDeclarationTest`.

**Cost.** Such a field in a sink changes back from the text of 0.2.0 to its pattern.
