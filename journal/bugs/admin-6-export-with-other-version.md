# admin-6: an export with the classes of a refused version omitted stored values

**Found by** a model's independent test of the operator's tools.

**Symptom.** After a refused `cluster start`, `state export` exited with 0, but lacked a field and marked a state as removed. An import lost both.

**Cause.** The directory keeps the class path of the last start, and an export accepted any version that can read the state. An older jar with `--config` had the same effect.

**Fix.** `state export` and `state get` refuse classes that lack a state or field of the version that completed the checkpoint. Restoring the class path after a failed start would have covered only local clusters.

**Limit.** Release 0.1.0 did not record which states were removed, so only fields are compared until a later release has completed a checkpoint.

**Test.** `ExportRoundTripTest.refusesExportWithClassesThatLackStoredStateOrField`.

**Cost.** After such a start, an export needs `--class-path` of the previous version.
