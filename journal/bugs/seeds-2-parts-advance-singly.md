# A large segment advanced by one part per round trip

**Found by** a run of 30,000 new simulations at `9de52963`, as seed 3006131 of `keepsPromisesWithStalledDisksAndSplitSegments`. A seed replays only on its commit, where it passes with this fix. One checkpoint took 33 s, and the next over a minute.

**Cause.** A node dropped each part that found its backlog full. The worker then sent all remaining parts again, of which the first filled the backlog. That seed has parts of 60 bytes; with 8 MiB, a segment has at most about 60.

**Fix.** A part that waits only for the backlog is held like any request, while it fits the budget for orphans.

**Test.** `SegmentPartTest.holdsPartsThatArriveDuringFullBacklog`.

**Cost.** None beyond that budget.
