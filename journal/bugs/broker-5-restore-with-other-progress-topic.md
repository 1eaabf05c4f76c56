# A restore with another progress topic repeated output unasked

**Found by** a model's independent test of the Kafka and file connectors.

**Symptom.** The restored version had the same output topic and another progress topic. The 20 results after the savepoint appeared twice, without `--repeat-output`.

**Cause.** A predecessor without progress counted as one that had never run. A deleted progress topic had the same effect.

**Fix.** If the savepoint's job [may have run](spool-3-savepoint-before-first-attempt.md) and has no progress, the restore is refused unless its topics have never had a record.

**Rejected.** Recording the progress topic in the savepoint helps neither with older savepoints nor with a deleted topic. Kafka's producer states and transactional ids expire.

**Remaining.** If the shared topics are still empty, the restore succeeds and cannot block the original job, which is then just a second writer of them.

**Tests.** `OutputSuccessionTest.findsOutputWithoutProgressIfOriginalMayHaveRun`, `ImportGuardTest.refusesRestoreIntoOutputWithoutProgressOfOriginal`, and `RecreatedOutputTest.endsTakeoverIfTopicIsRecreatedDuringItsLookup` for Kafka's answer.

**Cost.** A shadow job with its own progress topic, or a job that had no sink, needs `--repeat-output` if its topics have records.
