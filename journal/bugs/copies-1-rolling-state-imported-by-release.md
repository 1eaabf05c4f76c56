# copies-1: a rolling window that an import of 0.4.0 has lengthened (open)

**Found by** a model that tested [rolling-1](rolling-1-export-before-window-filled.md) on real processes, with `tests/repro/core/rolling_export_from_release.py --lengthen-by import`.

**Steps.** On 0.4.0, export a rolling state, import it with a longer window, and send late records. Before the window has filled, continue with this release. 908 of 10,764 complete results lacked records.
None did with unchanged windows, or if an upgrade had lengthened them.

**Cause.** Release 0.4.0 has not recorded what had expired before its import: that is [features-2](features-2-completeness-from-watermarks.md). The fix of rolling-1 takes the earliest exported entry as a bound.
That holds after an upgrade, whose TTL history expires an older late record at once. An import drops that history, so such a record stays.

**Attempt.** A build that marks all input up to the watermark of an export of 0.4.0 had no wrong result in that script. It was not kept:

- It does not reach a cluster that is upgraded in place (`--in-place`). Its catalog equals that of a job that always had the long window.
- Each rolling state of each export of 0.4.0 would be incomplete for a whole window. The unchanged one in the script had 774 incomplete results instead of 187.

Closing both paths means that no rolling state of 0.4.0 is complete for one window after the upgrade. That was not built.

**Test.** `ExportedRollingStatesTest.failsToMarkInputThatExpiredBeforeImportOfEarlierRelease`.
