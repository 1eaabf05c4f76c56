# offsets-2: a restore or import refused other input under a removed source's name

**Found by** a model that tested the fix of endpoints-8 on a cluster. 0.4.0 has the same check.

**Symptom.** A pattern's topic was deleted, its removal confirmed, and a savepoint and an export taken. Once a topic of that name existed again, the job ran, but both were refused as belonging to another identity. Without the new topic, both load.

**Cause.** Only the coordinator had the rule for a reused name. The commands compared each stored identity before it could apply.

**Fix.** `SourceRemovals.isNameReused` is the rule for both. The commands keep such a source's positions as removed, and the first attempt starts it anew.

**What remains.** A savepoint from before the removal is still refused, like a version whose topic was replaced without a removal.

**Test.** `ImportedOffsetValidatorTest.acceptsOtherInputOnlyForRemovedSourceWithConfirmation`.

**Cost.** None.
