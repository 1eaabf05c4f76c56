# recovery-1: a restore or import could not load a job's own Kafka classes

**Found by** a model's independent test of the fixes to recovery and imports.

**Symptom.** Both commands failed with "Class could not be found" for a `partitioner.class` in the job's jar. With the jar in `jobs/`, this was a regression of the fix of upgrade-3.

**Cause.** The job's class loader was the thread's only while the graph was built, and Kafka resolves class names later.

**Fix.** The loader stays for the rest of the command.

**Test.** `JobsTest.leavesClassesOfJobVisibleToItsConnectors`.

**Cost.** None.
