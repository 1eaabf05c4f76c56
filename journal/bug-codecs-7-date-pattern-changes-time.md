# A Date with a pattern was read as another time (partly open)

**Found by** a model's independent test of the formats and the record copier. `YYYY-MM-dd` read 2026-03-02 as 2025-12-28, `ss.S` read `05.5` as 5.005 s, and `ss.SSSSSS` read `05.000900` as 5.9 s.

**Cause.** `SimpleDateFormat` ignores the month and day next to a week-based year, and its `S` counts milliseconds whatever its width.

**Fix.** Input for a pattern with `Y` and no week is refused with that cause. The fractions are **not fixed**, and no fix was tried. Jackson itself writes 5 ms as `05.5` and 900 ms as `05.000900`, so refusing or reinterpreting that text would break a class that reads its own JSON, as a keyed record or from an export. A fix must change the writer too, and tell earlier text apart.

**Test.** `WrittenInputTest.refusesIncompleteOrChangedValue`; `readsDigitsAfterTheSecondsAsAFraction` is expected to fail.

**Cost.** None known.
