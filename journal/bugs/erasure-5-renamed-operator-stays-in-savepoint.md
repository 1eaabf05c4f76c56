# After a renaming, an erasure exited with 0 and left the key in a savepoint

**Found by** models' independent tests: after an import renamed an operator (erasure-5), and after a restore renamed the job (operator-3).

**Cause.** A savepoint without the operator's name counted as having no entries. The list had only the savepoints of the job's present name and instance.

**Fix.** `RenamedTargets` makes the erasure name a savepoint of an earlier instance that lacks a target and has an operator or map that the job lacks. The list includes the savepoints of each deleted job that lists one of the same instance. Those of a live job stay out, so that an erasure in a shadow job does not rewrite them.

**Test.** `RenamedTargetsTest`, `SavepointRegistryTest`.

**Failed attempt.** The first version took a confirmed removal for a declared operator, and the script still failed.

**Remains.** Nothing records a renaming. Swapped operator names are not detected, and the link to a job's former name ends when the restored savepoint is deleted.

**Cost.** Such a savepoint must be deleted or forgotten; no command erases under the former name.
