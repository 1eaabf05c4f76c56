# dashboard-11: a job without workers was "Starting"

**Found by** a model's independent test of the dashboard of 0.4.0, in a browser.

**Cause.** The diagnosis followed the state `RESTARTING`, although nothing restarts until an operator starts a worker.

**Fix.** The finding `ALL_WORKERS_LOST`, "Stuck", applies while the attempt's workers are gone and no other is admitted. A new job that waits for its first worker is still "Starting".

**Test.** `LostNodeStatusScenarioTest.diagnosesJobWithoutWorkersAsStuck` and `DashboardIT`, both seen failing.

**Cost.** A new value of `cause`.
