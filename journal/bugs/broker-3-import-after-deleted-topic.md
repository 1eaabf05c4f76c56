# An import took the transaction of a deleted topic for published

**Found by** a model's independent test of the Kafka and file connectors.

**Symptom.** The topic was deleted during the job's last transaction. An import of the export succeeded, and that result never appeared.

**Cause.** `ImportGuard` read the progress without a replay check, so the transaction [counted as committed](backlog-2-open-transaction-in-deleted-topic.md).

**Fix.** Its check refuses the import if the pending epoch needs that transaction. It throws instead of returning true: the writer would store the earlier progress, whose outboxes the job may have deleted since the export.

**Test.** `ImportGuardTest.refusesExportWhosePendingOutputMayHaveReachedOnlyDeletedTopic`.

**Cost.** The import is also refused if that transaction had committed before the deletion. A start and a stop of the job resolve it.
