# coordinator-7 (backup-9): the runbook's restore after log loss blocked the job

**Found by** two models' independent tests, of the coordinators and of the data tools.

**Symptom.** After log loss, `savepoint restore --replace --repeat-output` was refused for good, and so was `state discard-import`. With old logs and
a running worker, the restore succeeded and the new job failed at once.

**Cause.** The import got the id of the lost job, so it became `LOG_LOST` itself, a phase that permitted no deletion. And a replacement retired only the attempt in
the log, so a worker's higher attempt looked like new evidence of a loss.

**Fix.** Ids are reserved first ([backup-8](backup-8-job-restarts-empty-after-log-loss.md)). `LOG_LOST` permits a deletion. `FinishImport` retires the highest
attempt that any worker or storage node has reported. Workers alone would not do: one that stands by reports attempt 0, but ignores assignments below the highest it knows.
An import without `--replace` is refused for a lost job, as for an existing one.

**Tests.** `LostJobScenarioTest`: `replacesLostJobByImportBeforeAnyWorkerStarts`, `resumesRunningWorkerAfterImportReplacesJobWithoutBackup`, `deletesLostJobOnRequest`.

**Cost.** One more field in a Raft entry.
