# A burst of slow-key records was rolled back without end

**Found by** a model's independent test with recorded histories. 600 records for one slow key of a chained operator stopped at 401 results, with 15 attempts.

**Cause.** A partition's replay marks expired after 40 epochs without a record from it. The marks themselves lowered the limit so far that the reader needed longer than that
for the other partitions. The same records were then admitted at once again, and counted as new.

**Fix.** A mark stays until its partition has passed it. The expiry existed for marks that can never be reached. Now an attempt drops the marks of key groups that the worker
does not own, and any other unreached mark expires by work, after 262,144 records of other partitions. The
[limit after a rollback](history-6-series-of-rollbacks.md) also excludes a second rollback for the same slow key.

**Test.** `ReplayMarksTest.keepsMarkWhileOtherPartitionsAreRead`, which uses the new signatures and so cannot run on the old code. `BackpressureScenarioTest.rollsBackOnceForBurstThatCheapRecordsInterrupt` does.

**Cost.** If a marked record never arrives, for example after `skip`, and no later record of its partition does, the worker stays throttled for those 262,144 records.
