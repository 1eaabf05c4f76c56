# admin-2: after a confirmed removal, a restore for the next version lost its fields

**Found by** a model's independent test of the operator's tools.

**Symptom.** A version with an added field and state was rolled back with `--confirm-removal`. A restore for that version was accepted, the older workers ran it, and the field's values were lost.

**Cause.** `RunningVersionGuard` expected workers that lack a state to be refused. It does not know their confirmed removals.

**Fix.** Only workers that cannot read the import count as refused. The guard also refuses an import whose classes declare a state that the running job has removed.

**Test.** `RunningVersionGuardTest.refusesImportWithStateThatRunningWorkersLack`.

**Cost.** An import that adds a state and changes a format now needs the old workers to end first, also if they would have been refused.
