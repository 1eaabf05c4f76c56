# coordinator-8: a log that ended before its snapshot refused all entries

**Found by** a model's independent test of the coordinators.

**Symptom.** After a damaged entry in the open segment, a follower answered each append with "gap between entries".

**Cause.** The repair of torn tails cut the segment below the snapshot's index. Ratis purges only closed segments in that case, and keeps the open one.

**Fix.** `LogContinuity` deletes segments that end before the snapshot. The result equals an old disk, which the restart rule covers.

**Test.** `RatisLogTest.leadsWithAllMembersAfterDamage`, with `LOG_ENDS_BEFORE_SNAPSHOT`.

**Cost.** None.
