# core-5: a late record ran uncounted after later ones

**Found by** a model's independent test. While the records of one time were delivered, a record that was 1 ms earlier ran after them, and was not counted as late.

**Cause.** Within a burst of timers, the watermark is still below that record's time.

**Fix.** The key's sequence stores the time that it delivered last, and the record is late if that is later.

**Test.** `WatermarkScenarioTest.countsRecordAsLateThatFollowsLaterOneInBurst`.

**Cost.** See [core-2](core-2-ordered-records-of-removed-operator.md).
