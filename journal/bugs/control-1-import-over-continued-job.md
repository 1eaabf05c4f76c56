# control-1: an import with `--replace` repeated the output of the replaced job's successor

**Found by** a model's independent test of the fix of admin-1.

**Symptom.** A job was moved to another cluster by a savepoint, and published more there. An import of its old export in the old cluster exited with 0, and those results appeared twice.

**Cause.** The import trusted the coordinators about the replaced job's output, and its right to a directory never ends. Only the destination knew that a restore had continued it.

**Fix.** The last check reads the replaced job's markers. If another job has continued it, the import is refused, unless the export is that job's. Even then it does not inherit the right to a directory, since this cluster does not know how far that job has run.
The earlier check omits this, because a destination without `inspectStream` would fence the running job.

**Test.** `ImportGuardTest.refusesImportOverJobThatAnotherClusterHasContinued`.

**Cost.** Up to four more reads of the destination. The refusal comes after the load, which the repeated command keeps.
