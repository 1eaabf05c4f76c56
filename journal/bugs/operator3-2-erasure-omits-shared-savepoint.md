# operator3-2: an erasure exited with 0 while a predecessor's savepoint had the key

**Found by** a model's independent test of a caveat that [operator2-4](operator2-4-former-name-keeps-erased-key.md) had left in the manual (`tests/repro/operator/erasure_of_shared_predecessor.py`, cases `deleted` and `deleted,release`).

**Symptom.** A job was deleted, and two jobs continued its state, one under its name. An erasure in the other one exited with 0, and `status` showed it as complete, while a savepoint of the deleted job had the key.
The same happened if 0.4.0 had restored the job with that name.

**Cause.** A savepoint was either rewritten or ignored. It was ignored whenever the job with its name might need it, also without evidence that this job had replaced its instance.

**Fix.** Only a recorded chain of replacements now excludes a savepoint. The command names the others with exit code 1, and `status` waits for them. `--savepoint` rewrites one.

**Rejected.** Rewriting them unasked would remove the key from the rollback of a job that still has it, as in [erasures-1](erasures-1-shadow-rewrites-savepoints-of-original.md); for a job of 0.4.0, nothing tells a shadow from a renaming.
`SavepointKeySearch` could omit those without the key, but it finds live entries, and runs also hold deleted ones. Neither was built.

**Tests.** `SavepointRegistryTest.sharesSavepointOfDeletedJobWithLaterJobThatContinuesItUnderItsName` and `ErasureProgressTest.waitsForPredecessorsSavepointThatOtherJobMayNeed`. Only the script covers the command's part.

**Cost.** Each erasure must name such savepoints until they are deleted. That includes a shadow of an instance that 0.4.0 has replaced. `/erasure-scope` has a further field.
