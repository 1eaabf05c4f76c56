# predecessors-2: a rolling state whose watermark 0.4.0 has lowered

**Open. Found by** a model's independent test of the fix of [copies-1](copies-1-rolling-state-imported-by-release.md), with `tests/repro/core/rolling_export_from_release.py --in-place --lower-minutes 30`.

**Symptom.** Release 0.4.0 ran `state lower-watermark`, and this release continued before the watermark was back. Complete results lacked records: 351 windows after an import (`--lengthen-by import`), and 716 without one (`--control`). None did if this release had run the command.

**Cause.** That is [core-7](features-2-completeness-from-watermarks.md) in stored data: 0.4.0 lowers every watermark and the expiry limit, and keeps no former value. The mark of copies-1 ends at the present watermark, and omits jobs without an import.

**Attempt.** A build marked all input up to the wall clock instead. After the import, it had no wrong result, but none of 13,328 results was complete, because the script's event times are years old, as in any replay.
It would have to apply to each job of 0.4.0, since its stored watermarks look like those of a job that has never run the command. It was not kept.

**Not built.** A scan for the latest event time in the state would bound the input without a clock. It would also make each rolling state of 0.4.0 incomplete for one window, and for longer after one future-dated record.

**Test.** `ExportedRollingStatesTest.failsToMarkInputThatExpiredBeforeEarlierReleaseLoweredWatermark`.
