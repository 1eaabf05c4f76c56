# dashboard-4: presumed values are shown as facts

**Found by** a model's independent test of the dashboard.

**Symptom.** For some seconds after a change of leader or the end of a fault, the status shows dead nodes as alive, and wrong causes.

**Cause.** A new leader gives each node a full timeout, and the status has no value for "unknown".

**Open.** No fix has been tried.

**Test.** `LostNodeStatusScenarioTest.failsToShowDeadNodeDirectlyAfterLeaderChange` is expected to fail.
