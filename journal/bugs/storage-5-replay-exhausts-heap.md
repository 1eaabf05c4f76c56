# A storage node could not replay the logs of idle jobs

Found by a model's independent test of the state service.

**Symptom.** With 4.5 million empty segments in its logs and a heap of 384 MiB, each start ended with `OutOfMemoryError`.

**Cause.** All logs are replayed before anything is applied, and each unflushed segment waited as three objects of about 96 bytes together.

**Fix.** `RecoveredSegments` keeps 8 bytes per segment and one object per log record, and the applier expands one record at a time. That also helps with logs that 0.2.0 wrote, unlike a lower flush limit.
Applying during the replay was rejected: it can wait for a flush, and a node with a full disk must open its log in order to trim it.

**Limit.** The log's index, and now the replay, take memory per record, which the log's limits count only by its segments. By the fields, that is about 100 bytes each, which matters only if records have very few segments. That case was not run.

**Test.** `LogSpaceTest.replaysLogWithoutObjectsPerSegment`. **Cost.** None known.

## The catch-up never overtook the job

**Found by** the [release check of 0.4.0](../release-check-0.4.md#the-scripted-checks), whose run of this bug's script failed once without an `OutOfMemoryError`.

**Symptom.** On three overloaded cores, 0.4.0 failed in the first attempt to repeat that. The node opened its logs in 5 to 7 s, and all 768 shards still lagged 90 s later, in both starts.
It logged about as many segments as the idle jobs produced, so the gap never closed.

**Cause.** The live segments of a lagging shard wait as orphans, up to 131,072 per job. Two periodic calls removed each of them from the buffer and added it again:

| Call | When | Share of the main loop's samples |
|---|---|---|
| `findStalledShards` | At each tick, and after each page of the repair | 96 of 199, in 0.4.0 |
| `retryAllOrphans` | Every 5 ms while the replayed segments fill the backlog, and after each page | 262 of 465, with the first one fixed |

That cost depends on time and not on progress. The main loop got 12% of a core, and waited for one during 82% of the time, so little was left for the pages.

**Fix.** `OrphanBuffer` keeps each request's shards and weight, so that neither a search nor an expiry visits a segment. A retry skips the requests that would only be held again:
all while the backlog is full, and otherwise those beyond the highest tip.

**Failed attempt.** With only the first call fixed, the script's first start still failed, beside a second cluster on the same cores.

**Test.** `OrphanBufferTest` counts the accesses to segments. It tests the new class, so it was never run against the old code. The script passed at its first start with both changes, at a load average above 100.

**Limit.** A replica whose machine is slower than the job's rate cannot catch up, because two replicas suffice for a checkpoint. **Cost.** One bit set per waiting request.
