# dashboard-13: a worker's loss during a back-off was listed late

**Found by** a scenario of the simulation for dashboard-7. A worker was killed 5 s before the next attempt, and its incident had that attempt's time.

**Cause.** While other workers remained, only the command that starts the next attempt carried the incident.

**Fix.** `AttemptScheduler.planLossRecord` also records a loss during a back-off. A new leader first waits for the workers to connect, as it does before an attempt.

**Wrong guess.** That a worker which was only paused would then miss the next attempt. Its process is still a member, so no readmission delay applies.

**Tests.** `LostNodeStatusScenarioTest.listsLossOfWorkerDuringBackoffOnceAndAtItsTime` has the assertion that was the expected failure. Two further cases cover a pause and a change of the leader.

**Cost.** A worker that is paused beyond its timeout during a back-off gets an incident, as during an attempt.
