# operations-4: a second restore lets waiting workers start the job on empty state

**Found by** a model's independent test of the operator's tools.

**Symptom.** A restore failed on a damaged savepoint. During the restore of an older one, the job started on empty state and repeated all its output.

**Cause.** Only the unfinished import kept the workers waiting, and the command deleted it before it began its own. It also deleted an import without a commit after any failure.

**Fix.** One Raft command, `ReplaceImport`, does both steps, after the check of the output. A failed command keeps its empty import if the job does not exist, and an earlier import or a worker was waiting.

**Test.** `StoredStateTest.keepsWorkersWaitingWhenImportReplacesUnfinishedOne` and `StoredStateIT`.

**Cost.** A new kind of Raft entry. After such a failure, starting on empty state needs `state discard-import`.
