# dashboard-13: a worker's loss during a back-off is listed late (open)

**Found by** a scenario of the simulation for dashboard-7. A worker was killed 5 s before the next attempt, and its incident had that attempt's time.

**Cause.** While other workers remain, the command that starts the next attempt carries the incident.

**Not fixed.** `AttemptScheduler.planLossRecord` could record it during a back-off too. Incidents also determine the readmission delay, so a worker that was only paused meanwhile would count as lost. That was not tried.

**Test.** `LostNodeStatusScenarioTest.failsToListLossOfWorkerDuringBackoff`.
