# operator-7: workers with libraries in another order ran together

**Found by** a model's independent test of the operator's tools.

**Symptom.** A patch and its library had a resource of one name. After their order in the manifest changed and one worker restarted, half of the results had each rule.

**Cause.** The hash of a job's code ignored the order, on the assumption that the order of a wildcard differs between machines.

**Fix.** For each name with different contents in several entries, the hash also covers the order of those contents. A service loader reads all of them, so the later ones count too. Licenses and module descriptors are exempt.
The entries are in the JVM's search order: those of a manifest directly follow their jar, and a job's jar in `jobs/` keeps its position. A model's reading found those two cases, and a model's independent test of this fix showed the first on real processes.

**Failed attempts.** The first form sorted the jars of each directory, and the second the adjacent ones, so their order still did not count. Neither was needed: the launcher expands each wildcard itself, in the order of names.

**Tests.** The `coversOrderOf` tests of `JobCodeTest`. `JobsTest.expandsWildcardInOrderOfNames` checks the launcher's order.

**Cost.** Workers whose conflicting jars are in another order are refused, also if the job never reads that file.
