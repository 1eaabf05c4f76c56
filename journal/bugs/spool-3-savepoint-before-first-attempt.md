# A savepoint from before the first attempt repeated output with another progress topic

**Found by** a model's independent test of the fix of [broker-5](broker-5-restore-with-other-progress-topic.md).

**Symptom.** A savepoint was taken between a restore and that job's start. Its restore with another progress topic repeated the job's 20 results, without `--repeat-output`.

**Cause.** The check skipped a savepoint without streams, although its job may have run since.

**Fix.** It skips one only if the coordinators have that job, without output after the savepoint.

**Test.** `OutputSuccessionTest.findsOutputWithoutProgressIfOriginalMayHaveRun`, which had asserted the wrong result for this case.

**Cost.** In another cluster, the savepoint of a job that has never run needs `--repeat-output` if its topics have records. A start and a stop of that job avoid this.
