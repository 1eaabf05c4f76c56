# admin-8: workers whose jars differed under `META-INF/` ran together

**Found by** a model's independent test of the operator's tools.

**Symptom.** A rule file in `META-INF/` changed and one worker restarted. It was admitted, and the results had both rules.

**Cause.** The hash of a job's code omitted that directory, except for services and versioned classes.

**Fix.** It omits only the manifest, the index, signatures and Maven's metadata.

**Test.** `JobCodeTest.coversMetaInfExceptBuildMetadata`.

**Cost.** Two builds that put a timestamp into another file there are two versions.
