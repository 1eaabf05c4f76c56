# A stopped job with a pending move ended the scrub of all jobs

Found by a model's independent test of the state service.

**Symptom.** No shard was compared again, and damage stayed undetected.

**Cause.** A shard with a learner was postponed, a stopped job's moves never finish, and no pass started while one had targets. A dead replica had the same effect.

**Fix.** If only postponed shards remain, the next pass starts on time, with those last. The unfinished pass is not reported as complete. The three replicas of a stopped job's moving shard are compared without the learner.

**Test.** `ScrubTest.repeatsPassesBesideJobWhoseMovesNeverFinish`. **Cost.** None known.
