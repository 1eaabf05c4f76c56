# An import that failed in its last step marked the surviving job as continued

Found by a model's reading of the code, in an independent test of the operator's tools.

**Symptom.** Restores of all later savepoints of that job needed `--repeat-output`.

**Cause.** The record in the destination precedes the import's last commit, and applied to each savepoint of the job. That is right only for a job that the import does not delete.

**Fix.** The replaced job gets a record in a stream of its own, `INSTANCE-replaced`, with its last epoch. The last commit is refused after any later checkpoint, so a later savepoint proves that the import has failed.
A job whose log entries are lost has an unknown last epoch, and keeps the unconditional record.
A restore with `--repeat-output` follows the same rule. It now also records the job that it replaces if the savepoint is of another one.

**Test.** `ImportGuardTest.acceptsLaterSavepointOfJobThatSurvivedImport`. **Cost.** A restore inspects one more stream; not measured.
