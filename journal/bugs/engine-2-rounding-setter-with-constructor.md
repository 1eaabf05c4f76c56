# A missing primitive read as 0 behind a setter that rounds to minutes

**Found by** a model's independent test of the fixes of the engine and the codecs.

**Cause.** After [edges-2](edges-2-probe-exhausts-heap.md), all probes were below 60,000.

**Fix, test and cost.** Those of [edges-6](edges-6-setter-checks-range.md), whose probes reach 131,072. The test is the `visit` row that lacks `timeMillis`.
