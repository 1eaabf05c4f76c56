# rolling-1: an export of 0.4.0 from before a longer window had filled

**Found by** a model's review of [features-2](features-2-completeness-from-watermarks.md), which had declared the case unfixable.

**Steps.** On 0.4.0, lengthen a rolling state's longest window, and export before that has filled. Import the export. `isComplete()` was true, although the shorter window had expired records of the longer one.

**Cause.** The export shows only the present TTL, which the import applied to all earlier input.

**Fix.** What had expired at a change of the TTL stays expired, so each exported head or node is later than all lost records. The import marks the times before the earliest such entry as missed,
plus the difference between the key groups' watermarks. The minimum over any part of the entries is a valid bound, so it reads only the first million lines of each rolling state.

| Rejected | Why |
|---|---|
| The oldest record, as first planned | An idle key's head keeps records that are up to a short window older than those that other keys have lost. |
| All input up to the watermark | Each import of 0.4.0 would be incomplete for a whole window. |

[copies-1](copies-1-rolling-state-imported-by-release.md) showed that this bound is wrong after an import of 0.4.0, and replaced it with the second rejected option. The tests and the cost below are those of the former bound.

**Tests.** `ExportedRollingStatesTest.marksInputThatShorterWindowOfEarlierReleaseHasExpired` was the expected failure. `marksExpiredInputOfEarlierReleaseByExportedTtl` got an older node, since its export was that of this bug.

`ReleasedFeatureDataIT.importsExport` failed in CI: it expected complete values from the export of a job that was younger than its window. That export equals one whose shorter window had expired earlier input, so no sound import
can call them complete. The test still compares every line, and now expects "incomplete" for exactly the windows that begin before the earliest entry. Restores and the data directory stay complete.
A second model confirmed that, but found that a backfill that stays incomplete for ever would pass. The test now also checks that state's missed times in a final export.

**Cost.** After an import of 0.4.0, a job that is younger than its window, or has few keys and no nodes, is incomplete until the window has passed its earliest entry. An export with fewer lines is read twice.

The fix of [copies-1](copies-1-rolling-state-imported-by-release.md) has since replaced the bound by the exported TTL, and its two tests, with `ExportedRollingStatesTest.marksAllInputOfStateThatEarlierReleaseHasStored`.
