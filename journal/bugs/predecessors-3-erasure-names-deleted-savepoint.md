# predecessors-3: an erasure named a savepoint that its job had deleted

**Found by** a model's independent test of the fix of [operator3-2](operator3-2-erasure-omits-shared-savepoint.md), which caused it.

**Symptom.** A shadow was restored from a savepoint. The original was replaced, and deleted that savepoint. Its erasure then exited with 1, called the savepoint unchanged, and stayed incomplete.

**Cause.** The deletion removed only the entries of the job's own list. An erasure also names the shadow's entry.

**Fix.** `savepoint delete` and a schedule also remove the entries that the job's erasures would name.

**Test.** `tests/repro/operator/erasure_of_pruned_savepoint.py`. No test of CI has two such jobs.

**Cost.** One further request per deletion.
