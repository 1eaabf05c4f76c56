# core-3: after `lower-watermark`, a pattern dropped a key's timely records

**Found by** a model's independent test. A key with a partial match at a wrong time matched nothing until the watermark reached that time.

**Cause.** The pattern took each record before the end of a partial match as late.

**Fix.** Only the ordering decides what is late, and drops it for a pattern. A timely record ends the partial matches that are later than it.

**Test.** `WatermarkScenarioTest.matchesTimelyRecordsAfterPartialMatchWithWrongTime`.

**Cost.** None.
