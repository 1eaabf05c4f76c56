# copies-1: a rolling window that an import of 0.4.0 has lengthened

**Found by** a model that tested [rolling-1](rolling-1-export-before-window-filled.md) on real processes, with `tests/repro/core/rolling_export_from_release.py --lengthen-by import`.

**Steps.** On 0.4.0, export a rolling state, import it with a longer window, and send late records. Before the window has filled, continue with this release. 908 of 10,764 complete results lacked records.
None did with unchanged windows, or if an upgrade had lengthened them.

**Cause.** Release 0.4.0 has not recorded what had expired before its import: that is [features-2](features-2-completeness-from-watermarks.md). The fix of rolling-1 takes the earliest exported entry as a bound.
That holds after an upgrade, whose TTL history expires an older late record at once. An import drops that history, so such a record stays.

**First attempt.** A build that marked all input up to the watermark of an export had no wrong result in that script. It was not kept, because it did not reach a cluster that is upgraded in place (`--in-place`).

**Fix.** Such an import happened at no higher watermark than the present one, unless that release has [lowered it](lowered-1-watermark-lowered-by-release.md), and the former TTL is unknown. So all input up to the operator's expiry watermark counts as missed (`MissedInputTracker.markUnrecordedExpiry`).
The mark applies once, to a rolling state without `sources`, which only 0.4.0 has stored:

| Data of 0.4.0 | What it says about an import | Marked |
|---|---|---|
| The coordinators' record | `isImported`, which a restore also sets | Only then; for lookups and savepoints already before the first attempt |
| A savepoint | Nothing | Always |
| An export | Nothing | Always. The bound of rolling-1 (`ExportedTtls`) is deleted. |

[lowered-1](lowered-1-watermark-lowered-by-release.md) has since extended the mark to all jobs.

**Tests.** `ExportedRollingStatesTest.marksInputThatExpiredBeforeImportOfEarlierRelease` was the expected failure. `ImportedRollingStateTest` failed without the coordinators' part.
`ReleasedFeatureDataIT` still compares every line. Its restores now expect "incomplete" for exactly the windows that begin at or before the saved watermark, as its import does, and each checks the missed times of all three states in a final export.
Its data directory, which no import has created, stays complete. The two unit tests of the deleted bound are deleted.

**Cost.** The marked states are incomplete for one longest window, also if no window has ever changed. In the script, the unchanged state had 774 incomplete results in the first attempt instead of 187.
A savepoint or export that this release takes before the job's first checkpoint is marked too. [The changelog](../../CHANGELOG.md#upgrade-from-040) has the step.
