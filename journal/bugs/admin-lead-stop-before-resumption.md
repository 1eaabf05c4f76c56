# A stop succeeded although a waiting worker then resumed the job

**Found by** a model's reading of the code, in an independent test of the operator's tools.

**Symptom.** A stopped job's new worker waited for the others. `cluster stop` or `savepoint create --stop` succeeded at once, and the job then ran.

**Cause.** A request was answered whenever the phase was `STOPPED`, but that halt did not list the new process.

**Fix.** The leader first commits another halt, which lists it. The same applies to a job that is stopped for an import.

**Test.** `JobVersionTest.staysStoppedAfterStopWhileNewWorkerWaitsForOthers`.

**Cost.** One more commit in that case.
