# A sink's exception message reached logs and the coordinators

**Found by** a model's independent test of security. A card number in an exception of `publishRecords` was in `status`, two logs, the dashboard's data and all three Raft logs.

**Cause.** Only the failure of a task was redacted. Publishing, closing a reader or writer, partition discovery, committing offsets, the start of a job and uncaught exceptions printed the exception itself.

**Fix.** All pass `RedactedException`. It also hides a cause that one of Keylane's own `ConnectorException`s quotes, as for a job's decoder, and limits each text to 4,000 characters,
so that no failure can exceed a Raft entry. I/O errors of Keylane's own calls keep their messages, which an operator needs: the stack trace shows that no code of the job ran in between.

**Test.** `RedactionIT` plants a marker in eleven kinds of user code, and searches all output and files. `RedactedExceptionTest`.

**Cost.** More messages need `worker.show-exception-messages=true`.
