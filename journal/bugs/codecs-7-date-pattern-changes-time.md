# A Date with a pattern was read as another time

**Found by** a model's independent test of the formats and the record copier. `YYYY-MM-dd` read 2026-03-02 as 2025-12-28, `ss.S` read `05.5` as 5.005 s, and `ss.SSSSSS` read `05.000900` as 5.9 s.

**Cause.** `SimpleDateFormat` ignores the month and day next to a week-based year, and its `S` counts milliseconds whatever its width.

**Fix.** Input for a pattern with `Y` and no week is refused with that cause.

No reader can take `05.5` for `ss.S`: Jackson writes it for 5.005 s, and `Timestamp.toString` for 5.5 s. Reading it as a fraction would only move the wrong answer to the first producer, which includes the sinks of 0.2.0.
Both meanings agree on three digits and on zero, so `DateFractions` refuses all other input, and writes three digits for any width of `S`. `lenient = TRUE` keeps the count, and a `java.time` type reads the fraction.

Writing a true fraction for `SSSSSS` was rejected, since a consumer with that `SimpleDateFormat` would silently add minutes. Stored values and exports of earlier releases always have the count and are read that way. Their keys keep its bytes.

**Tests.** `DateFractionsTest` and `WrittenInputTest.refusesIncompleteOrChangedValue`. The first replaces an expected failure that asked for the fraction.

**Cost.** Input from a `SimpleDateFormat` with fewer or more than three `S` needs `lenient = TRUE`, and the output of such a pattern changes its width.
