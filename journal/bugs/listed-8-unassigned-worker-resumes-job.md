# listed-8: a worker without an assignment resumed a stopped job

**Found by** a model's review (admin-3), and shown by a model's independent test (`unassigned_worker_resumes_stopped_job.py`): a worker was paused before its first assignment, the leader changed, and `savepoint create --stop` succeeded. When the worker continued, the job published again.

**Cause.** A stop excluded the processes that its leader knew, and those that had had an assignment. Any other counted as new.

**Fix.** A registration has the process's uptime, and a requested stop has the leader's time. `StopTime` orders both on the leader's monotonic clock, so no worker's wall clock matters.
A failure, and the stop after all workers have left, record no time, because a successor that has started earlier must resume the job.

**Rejected.** Logging each registration misses a process that has never reached a leader.

**Test.** `FormerWorkerScenarioTest.staysStoppedWhenUnassignedProcessReturns`. The finder's script usually misses its moment, on 0.4.0 too.
`tests/repro/coordinator/unassigned_worker_resumes_stopped_job.py` pauses the coordinators during the worker's start instead, so no leader knows the process. It fails on 0.4.0 and passes now; its control passes on both.

**Limits.** After a change of the leader, the stop's age comes from two coordinators' wall clocks. If the new leader's is behind by d, a process that has started within d of the stop, and that the former leader has not seen, must be restarted. If the age is negative, only the former rule applies.
A registration that is delayed in transit makes its process appear that much newer. A repeated stop keeps the first one's time, unless the leader knows a newer process.

**Cost.** The registration and the stored lifecycle each have a further field.
