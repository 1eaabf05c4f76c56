# A Date with the pattern SSSX refused +00:00

**Found by** a model's independent test of the formats and the record copier. Release 0.2.0 read it correctly.

**Cause.** A single `X` parses only the hours, and the check refused the remaining `:00`.

**Fix.** Minutes of zero are accepted. `+05:30` is still refused, since Jackson would read it as `+05`.

**Test.** `WrittenInputTest`.

**Cost.** None known.
