# A storage node could not replay the logs of idle jobs

Found by a model's independent test of the state service.

**Symptom.** With 4.5 million empty segments in its logs and a heap of 384 MiB, each start ended with `OutOfMemoryError`.

**Cause.** All logs are replayed before anything is applied, and each unflushed segment waited as three objects of about 96 bytes together.

**Fix.** `RecoveredSegments` keeps 8 bytes per segment and one object per log record, and the applier expands one record at a time. That also helps with logs that 0.2.0 wrote, unlike a lower flush limit.
Applying during the replay was rejected: it can wait for a flush, and a node with a full disk must open its log in order to trim it.

**Limit.** The log's index, and now the replay, take memory per record, which the log's limits count only by its segments. By the fields, that is about 100 bytes each, which matters only if records have very few segments. That case was not run.

**Test.** `LogSpaceTest.replaysLogWithoutObjectsPerSegment`. **Cost.** None known.
