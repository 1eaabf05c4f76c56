# Each takeover needed permissions for a former output topic

**Found by** a model's independent test of the Kafka connector. A job had moved from three workers and one topic to two workers and another. Once the old topic's permissions were removed, a
killed worker failed the job for good.

**Cause.** A worker's own stream drops its positions when it starts an attempt. A stream without a worker never did, so each takeover checked the old topic again.

**Fix.** After its last publication, `StreamWriter.finishStream` stores such a stream's progress without positions. The first takeover after the change still needs the old topic, since only that
shows whether its last transaction has its markers.

**Test.** `PermissionsTest.needsClusterPermissionOnlyToAvoidTransactions`. **Cost.** One transaction per unused stream and takeover; not measured.
