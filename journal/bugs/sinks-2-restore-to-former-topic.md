# A restore to a former topic blocked the original job

**Found by** a model's independent test of the connectors.

**Symptom.** A job moved its sink from `blue` to `green`. A restore of its savepoint in another cluster, with the sink `blue`, exited with 0. The original then failed at each start, and nothing wrote `green`.

**Cause.** A progress record lists each topic that the stream has had a sink for, and the restore retired the original if any of them was shared.

**Fix.** Each attempt marks the topics for which it has no sink. If only such topics are shared, the restore is refused before it changes anything, unless it replaces the original. With `--repeat-output`, both jobs run.

**Rejected.** Accepting the restore as a shadow would repeat output in `blue` once the original is rolled back. Blocking only that rollback needs a marker that workers read before they publish, and a protocol for its race with the restore.

**Remaining.** Progress of 0.2.0 has no marks, so the original is still retired until it has started with this release.

**Tests.** `KafkaSinkTest.distinguishesFormerTopicUntilJobWritesItAgain`, and in `OutputSuccessionTest` `retiresOriginalWithFormerTargetOnlyIfRestoreReplacesIt` and the rows `FORMER`.

**Cost.** Such a restore needs `--repeat-output`. A progress record with a former topic has format version 3, with one more byte per topic. Others keep version 2.

**Expected failure.** `KafkaSinkTest.failsToDistinguishFormerTopicOfFormatVersion2`.
