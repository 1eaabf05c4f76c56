# operator3-4: an erasure rewrote another job's savepoint that a deleted shadow had restored

**Found by** a model's independent test (`tests/repro/operator/erasure_of_related_jobs.py`, case `sibling`). The links of [operator-3](erasure-5-renamed-operator-stays-in-savepoint.md) caused it.

**Symptom.** A shadow was restored from a running job's savepoint, and deleted. An erasure in a second shadow then removed the key from that savepoint, so the original's rollback would have lacked its state.
The registry listed the same for an erasure in an unrelated job, if one shadow name had served both jobs in turn.

**Cause.** Each job has its own entry for a savepoint that it has restored. The deleted shadow's entry selected the savepoint, although an existing job listed it too.

**Fix.** A deleted job's entry selects no savepoint that another existing job lists. Unless that job has the savepoint's instance or has replaced it, the erasure [names it](operator3-2-erasure-omits-shared-savepoint.md).

**Test.** `SavepointRegistryTest.listsNoSavepointOfExistingJobThatDeletedShadowHasRestored`.

**Cost.** If two jobs continue a deleted one from different savepoints, an erasure in one needs `--savepoint` for that of the other.
