# A burst of results below 256 KiB failed attempt after attempt

**Found by** a model's independent test of the runtime. 3,400 records that each emitted 253 KB exceeded the output limit of a checkpoint in up to 14 attempts, and no offset was named.

**Cause.** The limits of a checkpoint were checked only after a record with 256 KiB of effects. Staging then failed, which sets no replay mark.

**Fix and cost.** Those of [the timers that exceeded a segment](flow-8-timers-exceed-segment.md): both limits are checked after each record. The case now costs one restart.

**Test.** The second cases of `TaskMemoryTest.namesRecordWhoseOutputExceedsMessageTogetherWithEarlierEffects` and `namesRecordThatExceedsWriteLimitTogetherWithTimers`.
