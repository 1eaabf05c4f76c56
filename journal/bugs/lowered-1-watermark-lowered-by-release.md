# lowered-1, lowered-2: a watermark that release 0.4.0 has lowered

**Found by** a model that reviewed [copies-1](copies-1-rolling-state-imported-by-release.md). Another reproduced it with `tests/repro/core/rolling_lowered_by_release.py`.

**Steps.** On 0.4.0, a record at a wrong watermark replaces a key's rolling records. Run `state lower-watermark`, and upgrade in place. A complete window had 1 of 41 records, in both runs. The control had all 41.

**Cause.** That is core-7 of [features-2](features-2-completeness-from-watermarks.md), which 0.4.0 has not recorded. The fix of copies-1 marked only imported or restored jobs.
By the code, the other triggers of features-2 leave no record either: a source that an upgrade connects, a backfill of one of two sources, and a state that is added with `withEventTime` or after future-dated records. They were not run.

**Fix.** `JobRecord.resolveStoredCatalog` marks all input up to the watermark in each rolling state of 0.4.0.

**Tests.** `ImportedRollingStateTest.marksInputUpToWatermarkIfEarlierReleaseHasStoredStateWithoutImport` and the script failed without it. `ReleasedFeatureDataIT` still compares every line of the resumed cluster.
It now expects "incomplete" for the results that 0.4.0 had not committed, and checks the missed times of all three states in a final export.

**Cost.** Each rolling state is incomplete for one longest window after an upgrade from 0.4.0, also if no command has ever changed it. Its values stay the same.

**Open (lowered-2).** A missing record may be later than the watermark at the upgrade. With `--immediate`, the first window is incomplete, but one that begins between the watermark and the last lost record is complete with 2 of 21 records.
`ImportedRollingStateTest.failsToMarkInputAboveWatermarkThatEarlierReleaseHasLowered` is the expected failure.

**A second model** found both independently (predecessors-2), with `rolling_export_from_release.py --in-place`. `--control --lower-minutes 30` had 716 wrong windows and `--connect-source` 602; both have none with the fix.
`--lengthen-by import --lower-minutes 30` had 351 although its state was marked, which is lowered-2. A build that marked all input up to the wall clock had none, but none of its 13,328 results was complete,
because the event times were years old, as in any replay. It was not kept. `ExportedRollingStatesTest.failsToMarkInputThatExpiredBeforeEarlierReleaseLoweredWatermark` is the expected failure for an export.

**Attempt.** A build marked all input up to the wall clock and the permitted lead at the first attempt. With `--immediate`, it had no wrong result. But the last window, which lacks nothing, stayed incomplete too:
each job with past event times, such as a replay, would be incomplete until it reaches the time of its upgrade, and a bounded one for ever. That affects more jobs than the bug, so it was not kept.
Untried: adding the out-of-orderness to the mark, or using the clock only if the watermark is near it. Each narrows the case, and neither closes it.

**Examined, not built.** By the out-of-orderness bound, each partition's first record after the upgrade bounds its earlier ones. So the job could mark all input up to the clock, and narrow that once each partition has had a record.
A mark changes only with an attempt, so each such upgrade would need a second restart, and a replay would lose completeness for all that it reads until then. A quiet partition would prevent the narrowing.
