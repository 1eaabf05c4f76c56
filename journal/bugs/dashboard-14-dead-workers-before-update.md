# dashboard-14: for one tick, a job with only dead workers was not "Stuck"

**Found by** `DashboardIT`, which failed once in CI under load. The first status without a live worker said "Starting".

**Cause.** The list of workers reads each failure detector at the time of the request. The job's state read the admissions, which only the leader's next update withdraws.

**Fix.** The state and the diagnosis read the detectors too.

**Test.** `LostNodeStatusScenarioTest.diagnosesJobAsStuckInFirstStatusWithoutLiveWorker` polls each millisecond, and failed without it. `DashboardIT` is unchanged.

**Cost.** None.
