# dashboard-6: moved tasks and their keys were not listed

**Found by** a model's independent test of the dashboard of 0.4.0, in a browser.

**Symptom.** With local recovery, the tasks and hot keys of a lost worker vanished from the dashboard and `status`.

**Cause.** A worker reported only its own lane, and the leader kept one load report per worker name.

**Fix.** A guest sends its own load reports, and the leader keeps them per process and lane. The worker's keys, busy fraction, unpublished bytes and backpressure cover both lanes.

**Wrong guess.** That `listWorkersWithoutGuests` dropped the keys. It names each process once, which is right; the worker never sent them.

**What remains.** `keylane_worker_busy_seconds_total` has no series for a guest's threads.

**Test.** `DashboardIT` and `MovedLaneStatusScenarioTest.listsMovedTasksAndTheirKeys`, both seen failing.

**Cost.** One more field in protocol 5. Load balancing still ignores a guest's reports.
