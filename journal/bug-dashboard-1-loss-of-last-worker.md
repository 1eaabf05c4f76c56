# dashboard-1: the loss of the last worker is listed late

**Found by** a model's independent test of the dashboard.

**Symptom.** No incident appears during the outage, and afterwards one with the time of the recovery.

**Cause.** The incident is part of the command that starts the next attempt.

**Open.** No fix has been tried. The readmission delay is computed from that incident, so it cannot simply be recorded twice.

**Test.** `LostNodeStatusScenarioTest.failsToListLossOfLastWorker` is expected to fail.
