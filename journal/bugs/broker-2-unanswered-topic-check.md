# An unanswered check of the topic id confirmed a lost transaction

**Found by** a model's independent test of the Kafka and file connectors.

**Symptom.** The topic was recreated during a transaction, and the connection was reset at the writer's check. All results of that transaction were lost.

**Cause.** `ClusterAdmin.requireTopicId` failed only on an answer with another id or without the topic.

**Fix.** Each check is repeated until the brokers answer, also those that precede a report of lost output.

**Test.** `RecreatedOutputTest.endsAttemptIfTopicIsRecreatedBeforeLeaderConfirmsItsId`.

**Cost.** A publication waits for the failover of a leader that hangs just after the marker; not measured.
