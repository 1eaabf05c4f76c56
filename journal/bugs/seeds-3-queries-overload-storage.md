# Queries kept two storage nodes from catching up

**Found by** a run of 30,000 new simulations at `9de52963`, as seed 3002269 of `keepsPromisesWithStalledDisksAndSplitSegments`. A seed replays only on its commit, where it passes with this fix. After two stalled disks, no checkpoint completed, and workers were declared dead.

**Cause.** Each worker asked about each unacknowledged epoch at a fixed interval, 10 ms in that seed. The queries arrived faster than they were served, so acknowledgments came 20 s late, which kept the epochs unacknowledged.

**Wrong guess.** That it was [the resending of parts](seeds-2-parts-advance-singly.md). That fix alone left the seed failing.

**Fix.** The interval doubles with each round of queries that gains nothing, up to the maximum retry delay of 500 ms.

**Test.** `EpochStagerTest.queriesSilentNodeAtMostOncePerMaxRetryDelay`.

**Cost.** After a long outage, a lost segment is sent again up to 500 ms later instead of 75 ms.
