# The hash of a job omitted the jars that a manifest names

Found by a model's reading of the code, in an independent test of the operator's tools.

**Symptom.** Workers with equal job jars and different libraries in its `Class-Path` counted as one version.

**Fix.** `JobCode` follows `Class-Path` transitively. It omits Keylane's `lib/`, and a directory that contains the jar itself, such as `.`, which in a build directory holds unrelated classes.

**Test.** `JobCodeTest.coversJarsThatManifestsName`. **Cost.** A worker reads those jars' directories at its start; not measured.
