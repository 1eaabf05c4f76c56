# A time pattern disabled the checks of times

**Found by** a model's independent test of formats and files. With `@JsonFormat(pattern)`, 31 February became another day, and the number 20260211 the year 57440.

**Cause.** A pattern or a unit removed the checking deserializer, and Jackson's patterns are lenient.

**Fix.** The deserializer stays, and a declaration relaxes only its own rule. `TimePattern` matches the text strictly, also against the mapper's `SimpleDateFormat`. It refuses trailing text, a short year and a short fraction,
which even a strict `SimpleDateFormat` misreads. An explicit `lenient = TRUE` is respected. A declared zone now also applies to a `Timestamp` or `Calendar` without an offset.

Comparing the text with the printed value would refuse optional sections, other spellings of an offset, and `2026-2-3`.

**Test.** `DeclaredInputTest`.

**Cost.** A time with a pattern is parsed twice; not measured.
