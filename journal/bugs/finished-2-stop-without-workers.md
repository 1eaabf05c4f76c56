# finished-2: a finished job without workers could not be stopped or replaced

**Found by** a model's independent test of the operator's tools.

**Symptom.** After `keylane run` had finished a job, `state import --replace`, `savepoint restore --replace` and `savepoint create --stop` timed out at each repetition.

**Cause.** A stop waited for one more checkpoint, which needs all workers. A finished job shows as `FINISHED` without them, so the commands requested that stop.

**Fix.** A finished job that lacks a worker stops at its last checkpoint, if no stream has output beyond the published epoch.

**Tests.** `FinishedJobTest.stopsWithoutWorkers` and `doesNotStopWithoutWorkersWhileOutputIsUnpublished`.

**Cost.** None.
