# features-5, consistency-1 (review-4): a dead letter from `merge` lost later sliding windows

**Found by** a code review and two models' independent tests. 7 of 29 valid windows never fired, and 6 had wrong sums.

**Cause.** The panes were merged outside the output step. The dead letter discarded the timer of the next window and the update of the merged panes.

**Fix.** If the update of the derived states throws, also for their size, the operator removes the merged panes, sets its timers, and merges the window's panes again inside the output step. Only that step's exception decides about a dead letter, which has the panes' accumulators.

**Left.** Timers that 0.4.0 has discarded cannot be recovered. Its wrong merged panes end within one window size, and an export and import rebuilds them at once.

**Tests.** `PaneWindowTest.discardsOnlyWindowsWhoseMergeFails` and `firesWindowWhoseMergedPanesExceedValueLimit`.

**Cost.** A window that fails scans its panes twice.
