# A sink's exception message reached logs and the coordinators

**Found by** a model's independent test of security. A card number in an exception of `publishRecords` was in `status`, two logs, the dashboard's data and all three Raft logs.

**Cause.** Only the failure of a task was redacted. Publishing, closing a reader or writer, partition discovery, committing offsets, the start of a job and uncaught exceptions printed the exception itself.

**Fix.** All pass `RedactedException`. It also hides a cause that one of Keylane's own `ConnectorException`s quotes, as for a job's decoder, and limits each text to 4,000 characters,
so that no failure can exceed a Raft entry. I/O errors of Keylane's own calls keep their messages, which an operator needs: the stack trace shows that no code of the job ran in between.

**Test.** `RedactionIT` plants a marker in eleven kinds of user code, and searches all output and files. `RedactedExceptionTest`.

**What 0.2.0 stored.** The changelog's step was run on a local cluster of 0.2.0 whose sink had failed. The marker was in two log files, three Raft logs and three backups. After a start with this release it remained in the Raft logs,
and neither the savepoint nor the restored cluster had it. The step had omitted other jobs, and that the new cluster does not list earlier savepoints.

**Cost.** More messages need `worker.show-exception-messages=true`.
