# access-1: `state get` and `state export` did not find classes in `jobs/` by name

**Found by** a model's independent test of the fixes to leaks, erasure and access.

**Symptom.** Both failed for JSON state with `@JsonTypeInfo(use = CLASS)`. It was a regression of the fix of upgrade-3.

**Cause.** That of [recovery-1](recovery-1-restore-cannot-load-job-classes.md), found independently.

**Fix.** The same.

**Test.** `JobsTest.leavesClassesOfJobVisibleToItsConnectors`.

**Cost.** None.
