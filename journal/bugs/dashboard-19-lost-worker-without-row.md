# dashboard-19: a lost worker had no row after an election

**Found by** a model's independent test of the dashboard of 0.5.0.

**Symptom.** The diagnosis named the worker, but the table lacked it. Beyond 20 incidents, the page dropped the oldest silently.

**Cause.** The rows came from the sessions of the leader, and a new leader has none of a dead worker.

**Fix.** Each worker that a finding calls unreachable gets a row. The page and `status` count the incidents that they omit.

**Test.** `LostNodeStatusScenarioTest.listsLostWorkerAfterLeaderChange`. The counts have no test.
