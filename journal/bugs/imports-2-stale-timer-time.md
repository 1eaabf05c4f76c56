# imports-2: an import with a lowered watermark kept the times of fired window timers

**Found by** a model's review of the fix of [operator-3](operator-3-lowering-drops-timely-record.md).

**Symptom.** A `timer-time` entry of 999 was imported at the watermark 100. At the watermark 998, such an entry makes a timely record of its key late.

**Cause.** An export between two timers of one millisecond has those entries, and only `lower-watermark` deleted them.

**Fix.** `EntryParser` omits one that is over 1 ms above its operator's watermark. The command's count of entries includes it.

**Failed attempt.** The first form read the line's `value` twice, which `JsonLine` refuses. The fix decodes the serialized value.

**Tests.** `ExportRoundTripTest.omitsTimerTimeOfWindowsFromBeforeWatermarkWasLowered` and `keepsStateNamedTimerTimeOfOtherOperator`.

**Cost.** None known.

**Replaced,** with its tests, by [a declared lowering](imports-8-edited-watermarks.md).
