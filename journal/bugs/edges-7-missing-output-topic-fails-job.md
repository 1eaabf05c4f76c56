# An output topic that was missing for 2 s failed the job

**Found by** a model's independent test of the connectors, before the release.

**Symptom.** A topic was deleted and created again 5 s later. The job stayed `FAILED` with "Kafka topic 'output' does not exist".

**Cause.** The writer used the lookup of a starting worker, for which a missing topic is a configuration error.

**Fix.** In the writer, a missing output topic ends only the attempt, so the job restarts until it exists, and `status` names it. Waiting in the writer would hide the cause. A missing progress topic still stops the job.

**Test.** `SequenceSinkTest.endsOnlyAttemptWhileTopicIsMissing`.

**Cost.** A job whose output topic is gone for good keeps restarting instead of stopping.
