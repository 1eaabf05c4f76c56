# A restart lost the scrub's progress

Found by a model's review of the journal.

**Symptom.** A pass over a large store takes days. Each restart began at a random shard, so some shards could go unchecked for many passes.

**Cause.** The position was only in memory.

**Fix.** Once a minute, the next shard becomes the name of an empty file, where the next pass starts. It has no content that could be damaged. The progress within one shard is still lost.

**Test.** `ScrubTest.continuesLongPassAfterRestarts`. **Cost.** Two syncs a minute during a long pass.
