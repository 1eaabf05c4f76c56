# A repair waited for an epoch far in the future

**Found by** a run of 30,000 new simulations at `9de52963`, as seed 3003477 of `keepsPromisesWithStalledDisksAndSplitSegments`. A seed replays only on its commit, where it passes with this fix. A restarted node copied its shards, and then waited 77 s for the comparison of their source.

**Cause.** A comparison is requested as many epochs ahead as the job has recently committed. The node counted the 516 epochs of its own outage as recent. After a longer outage, its shards would have stayed under-replicated for about as long again.

**Fix.** The count uses the median step between the sampled commits, and 1 for a single step. Too low a lead is refused and extended, as before.

**Test.** `CommitRateTest`.

**Cost.** None.
