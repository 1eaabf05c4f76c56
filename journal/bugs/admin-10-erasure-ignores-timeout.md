# admin-10: an erasure gave up after 15 s on a job without workers

**Found by** a model's independent test of the operator's tools.

**Symptom.** The only worker was killed under load, and returned after 30 s. `state erase --timeout 300` exited with 1 after 15 s.

**Cause.** `--timeout` applied only to the wait for another editor.

**Fix.** It also applies to the wait for the job's output.

**Test.** `ToolSessionTest.appliesQueueTimeoutOnlyWhileAnotherEditorHasJobOrOutputIsUnpublished`.

**Cost.** Behind a blocked sink, an erasure holds the job's checkpoints back for up to `--timeout`.
