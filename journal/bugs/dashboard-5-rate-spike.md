# dashboard-5: one sample had a hundred times the rate

**Found by** a model's independent test of the dashboard of 0.4.0, in a browser.

**Symptom.** When a moved task returned to its worker, one sample had up to 297,000 records/s instead of 2,000.

**Cause.** The worker summed the counters of its tasks, and took a falling sum for a restart at 0. When only the guest's tasks ended, the whole total of the others counted for one second. Read latencies had the same fault.

**Fix.** `StatisticsSampler` keeps the previous total of each meter object.

**The same kind.**

- For 3 to 4 s after its loss, a worker's last rate was added to that of the workers that had taken its input: 234 instead of 150 records/s. Only the live processes of the attempt count now.
- After a restart, a worker started its tasks while those of its guest were still closing. A task with the same index got the closing one's meters, and lost them, so it counted for 0 during the whole attempt. A worker now waits for both lanes.

**Test.** `DashboardIT` showed 51,201 records for 20,352 committed ones without the fix. `MovedLaneStatusScenarioTest.showsNoRateAboveInputWhenLaneReturns` and `countsRecordsOfTasksThatStartWhileGuestCloses`,
and `LostNodeStatusScenarioTest.doesNotAddRateOfLostWorkerToThatOfSurvivors`, fail without it too.

**Cost.** A task that ends loses its last fraction of a second in the rate. With local recovery, a restart also waits for the guest's running callbacks.
