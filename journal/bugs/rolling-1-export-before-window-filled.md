# rolling-1: an export of 0.4.0 from before a longer window had filled (open)

**Found by** a model's review of [features-2](features-2-completeness-from-watermarks.md), which had declared the case unfixable. It was not run on a cluster.

**Steps.** On 0.4.0, lengthen a rolling state's longest window, and export before that has filled. Import the export. `isComplete()` is true, although the shorter window has expired records of the longer one.

**Cause.** The export shows only the present TTL, which the import applies to all earlier input.

**A fix, not tried for lack of time.** The import finds the oldest record of each rolling state, and marks the earlier input as missed. It would read all heads and nodes before it starts.
A job whose input is shorter than the window would be incomplete until that has filled.

**Test.** `ExportedRollingStatesTest.failsToMarkInputThatShorterWindowOfEarlierReleaseHasExpired`. Upgrading the cluster before the export avoids it.
