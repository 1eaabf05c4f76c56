# seeds-4: each repetition sent all remaining parts of a large segment

**Found by** a run of 50,000 new simulations at `15ebd28d`, as seed 5027458 of `keepsPromisesWithStalledDisksAndSplitSegments`. No checkpoint completed for a minute.

**Cause.** The fix of [seeds-2](seeds-2-parts-advance-singly.md) holds parts only within the budget for orphans, which is 0 in that seed. Each query then gained one of 3,800 parts, and was answered with all the others.

**Fix.** A repetition has twice the parts that the node took from the previous one, and the next query follows it at once. The node answers when the logged parts are durable.

**Rejected.** A minimum budget of 8 MiB: the simulation would no longer reach dropped parts.

**Tests.** `EpochStagerTest.repeatsLinearNumberOfPartsToNodeThatAcceptsOnePerQuery`, `SegmentPartTest.requestsNextPartOnlyAfterLoggedPartsAreDurable`. The fix changes the seed's events, so it was also run on its commit with the fix enabled only from the stalled epoch on, and passed.

**Cost.** After a lost connection, a segment of n parts takes about log2(n) round trips and fsyncs instead of one.

**Seed 5048082** of the same run failed in the harness: an idle worker of a replaced version was correctly refused, for a reason that `WorkerHost` did not list. It now accepts that reason, only from a process of an older version.
