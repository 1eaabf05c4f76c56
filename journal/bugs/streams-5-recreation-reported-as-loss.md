# An output topic that was recreated under load was reported as lost data

**Found by** a model's independent test of the Kafka connector, before the release.

**Symptom.** The job failed with "Kafka has lost output that it had acknowledged", although a restart resumed it.

**Cause.** The topic id was checked against old metadata. The lookup of producer states names its topic, so it read the successor's empty log.

**Fix.** Before a writer or a takeover reports a permanent failure from such a lookup, it asks each responsive broker for the topic id. Another id or a missing topic ends only the attempt.

**Test.** `SequenceSinkTest.reportsNoLossWhenTopicIsRecreatedDuringLookup`. The takeover's check has no test of its own.

**Cost.** Metadata requests, only before such a failure.
