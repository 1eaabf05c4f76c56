# A restore gave running workers fields that they discard

Found by a model's reading of the code, in an independent test of the operator's tools.

**Symptom.** `savepoint restore --replace --class-path v2` of a savepoint of version 2 exited with 0 beside workers of version 1, which resumed it as a rollback.

**Cause.** Only `state import` called `RunningVersionGuard`.

**Fix.** `StateImporter` calls it for both. The import's rule, that any other format is refused, would have refused each older savepoint.
So a state is refused only if both the savepoint's format and that of the command's version differ from the running one. Without `--class-path`, a newer savepoint is still restored as a rollback.

**Tests.** `UpgradeIT.refusesRestoreOfFieldsThatRunningWorkersWouldDiscard`, `RunningVersionGuardTest`. **Cost.** One pin before a restore with `--replace`; not measured.
