# A missing primitive read as 0 if its setter rounded

**Found by** a model's independent test of the fixes of JSON, dead letters and exports. A setter truncated a time to seconds, and input without that field was accepted.

**Cause.** The [probe for a derived primitive](codecs-lead-derived-primitive.md) used only the initial value 1 or 2, which such a setter maps to the default.

**Fix.** It also uses numbers from -128 to 2^62 ([later only small ones](edges-2-probe-exhausts-heap.md)), and each must leave the result unchanged. One that the type or the setter refuses is skipped, so a derived field may validate its range.

**Test.** `WrittenInputTest`.

**Cost.** Up to seven probes instead of one for each missing number; not measured. Complete input is bound once.
