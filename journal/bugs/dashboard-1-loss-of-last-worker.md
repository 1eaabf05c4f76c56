# dashboard-1: the loss of the last worker is listed late

**Found by** a model's independent test of the dashboard.

**Symptom.** No incident appears during the outage, and afterwards one with the time of the recovery.

**Cause.** The incident is part of the command that starts the next attempt.

**Fix.** When no worker is left, the leader records each loss with a command of its own. The next attempt takes a recorded loss as it is, so the loss is listed once and does not count as a repeated failure
for the readmission delay. If the same processes return, as after a pause of all workers, the attempt continues, and its next output marks them as returned.

**Rejected.** Deriving the incident in the status without storing it: a new leader would not know its time.

**Test.** `LostNodeStatusScenarioTest.listsLossOfLastWorkersOnceAndAtItsTime` and `listsLaterLossOfWorkerThatWasOnlyPausedWithAllOthers`.

**Cost.** One Raft entry per worker during such an outage. A pause of all workers beyond the failure timeout is now listed as their loss.
