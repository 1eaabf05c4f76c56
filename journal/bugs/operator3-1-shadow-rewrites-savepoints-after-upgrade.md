# operator3-1: after an upgrade, a shadow's erasure rewrote the savepoints of its original

**Found by** a model's independent test of a lead in [the check of erasures-1](../checks/erasures.md) (`tests/repro/operator/erasure_of_shared_predecessor.py`, case `replaced,release,again`). The fix of [operator2-4](operator2-4-former-name-keeps-erased-key.md) caused it.

**Symptom.** Release 0.4.0 had restored a job, and this version replaced it once more. An erasure in a shadow of the first instance then removed the key from that instance's other savepoints, so a rollback would have lacked its state.

**Cause.** All savepoints of a name stayed with its job only while the current instance was the one that 0.4.0 had imported. The next replacement lost that fact, and the earlier instances counted as deleted jobs.

**Fix.** The replacement of such an instance records that it may have replaced each instance of its name. An erasure [names those savepoints](operator3-2-erasure-omits-shared-savepoint.md), and leaves them unchanged.

**Test.** `SavepointRegistryTest.sharesSavepointThatPrecedesImportOfEarlierRelease`.

**Cost.** Once per job, a link for each earlier instance.
