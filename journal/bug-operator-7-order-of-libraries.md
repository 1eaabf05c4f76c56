# operator-7: workers with libraries in another order ran together (partly fixed)

**Found by** a model's independent test of the operator's tools.

**Symptom.** A patch and its library had a resource of one name. After their order in the manifest changed and one worker restarted, half of the results had each rule.

**Cause.** The hash of a job's code ignored the order, because that of a wildcard differs between machines.

**Fix.** For each name with different contents in several entries, the hash also covers the one that is loaded. Licenses and module descriptors are exempt.

**Failed attempt.** The first form also sorted jars of one directory that another entry separates, which a model's independent reading noticed. `JobCodeTest.coversOrderOfLibrariesThatAnotherDirectorySeparates` shows it.

**What remains.** The JVM expands a wildcard before the process starts, so adjacent jars of one directory on the class path look like one. Their order is replaced by that of their names.
Otherwise an ordinary `lib/*` with two `reference.conf` files would refuse workers on some machines.

**Tests.** `JobCodeTest.coversOrderOfLibrariesWithDifferentFilesOfOneName` and `ignoresOrderOfWildcardAndOfLicenses`. `failsToCoverOrderOfLibrariesInOneDirectoryOfClassPath` is the expected failure.
