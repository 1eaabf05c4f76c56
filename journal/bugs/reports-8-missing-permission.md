# reports-8: an ACL that was missing for one second left the job failed

**Symptom.** After Write on the output topic was removed and granted again, the job stayed `FAILED` until a worker restarted. The same fault on the input only restarted it.

**Cause.** `KafkaStreamWriter` took each `AuthorizationException` for permanent. So did the abort of a former producer's transaction without Alter on the cluster, and a worker
that started during the gap exited.

**Fix.** A missing permission ends only the attempt, and a starting worker waits for it. `cluster start` and `run` still report it.

A retry inside the writer would save the restart, but a refused transactional request leaves a transaction that only a takeover resolves. A record that Kafka refuses as too large or
invalid still stops the job, because each attempt would send the same record.

**Test.** `PermissionsTest.needsClusterPermissionOnlyToAvoidTransactions` denies seven operations in turn.

**Independent attempt.** Under load, the documented permissions were missing for 4 s in seven combinations, and then the password was wrong for 15 s. The job resumed each time, with exact output in transactions.
