# The outage of a JSON deserializer named no line

**Found by** a model's independent test of the formats and the record copier, as a lead from reading the code.

**Cause.** `LineBlock` did not catch that exception, so it failed the whole block, and `keylane skip` could not apply.

**Fix.** The exception belongs to its line. It restarts the job with the file and line, and is no dead letter.

**Test.** `JsonLinesSourceTest.namesTheLineWhoseDeserializerReportsAnOutage`.

**Cost.** None known.
