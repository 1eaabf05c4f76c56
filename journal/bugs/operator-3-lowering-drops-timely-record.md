# operator-3: after `lower-watermark`, a window dropped a record at its last millisecond

**Found by** a model's independent test of the operator's tools.

**Symptom.** A window had fired early. When the lowered watermark was again 1 ms below its latest time, its key's record was dropped as late.

**Cause.** The command restored the expired `timer-time` entries, which tell a record that its key's timer of the current millisecond has fired.

**Fix.** `WatermarkLowering` deletes those entries, expired or not, and does not count them as restored.

**Rejected.** Deleting the entry when a record reopens the window: the dropped record can be the first one.

**Test.** `WatermarkScenarioTest.addsRecordAtEndOfWindowThatFiredBeforeWatermarkWasLowered`.

**Cost.** If the command fails while the timers of one millisecond have partly fired, a record at that millisecond can fire its window a second time, as it would after the command.

An import with a lowered watermark [omits those entries too](imports-2-stale-timer-time.md).
