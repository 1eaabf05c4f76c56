# known-10, backup-8: a second job instance repeated published Kafka output

**Symptom.** On 0.3.0, the fraud job published 19,991 scores again after an import of an older export into another cluster, and 30,491 more after a start on empty
directories. Both commands exited with 0.

**Cause.** Progress records are keyed by instance id, so a new instance saw none. An import compared its export only with the job that it replaced.

**Fix.** An instance [claims](../../docs/internals/publishing.md#claims) each topic under its job name. An import whose export comes from another cluster checks and blocks the
exported job as a restore does; that needs no claim, so it also covers exports of 0.3.0.

| Option | Verdict |
|---|---|
| One compacted record per job name and topic | It revokes the original's claim, but `--repeat-output` promises not to block that job, and a discarded import must give the claim back. Compaction would also keep the loser of a race. |
| A transactional id per claim as a lock | Needs a fence, a transaction and the handling of omitted markers. An append that stores its checked offset decides a race with one more read. |
| Each worker claims | All would read the progress topic at each takeover. No checkpoint completes before the first worker's takeover, so one suffices. It stops reading at its own claims, and remembers them. |
| `worker.repeat-output=true` | Left in a file, it would permit the next accident. The setting names the instance instead, and `--repeat-output` looks that up. |
| Delete the `-continued` and `-replaced` reservations | They also cover jobs of another name, the file sink and custom destinations, which claims do not. Kept. |

**What remains.** Claims cannot see a job with another name or progress topic, or one whose progress is of 0.1.0, or one from before 0.4.0 that shares its topic with a job that has a claim. An instance that has claimed a topic
but never published still counts, because it may be running. Kafka's progress has no source offsets, so an import into another cluster cannot detect offsets that were lowered by hand in the header.
[spool-2](spool-2-discard-in-other-cluster.md) is unchanged: a discard does not reach the destination.

**Tests.** `ClaimTest`, `PublisherTest.startsOnlyIfItMayRepeatOutputOfLastClaimant`, three in `ImportGuardTest`, and the end of `OperationsIT`'s restore.

## An independent attempt to break it

On real processes, the claims held for an upgrade from 0.3.0, a recreated output topic, two instances that start at once, an added sink, an exact import, an import of a continued job,
and the remedies `savepoint restore --replace` and `worker.repeat-output-of`. Three cases failed:

| Case | Result | Fix | Test |
|---|---|---|---|
| A job of 0.3.0 starts with this release on empty directories | All 200 results again | `UnclaimedOutput` counts the topic's last writer as a claim. Progress has no job name, so a new job of another name on that topic is also refused until the writer is upgraded. | `ClaimTest.countsOutputOfEarlierReleaseAsClaimUntilTopicHasOne` |
| `state import --replace` in an older copy of the cluster's directories | 200 results again. The replaced job's claim was accepted, and only its coordinators were asked how far it had run. | The last step also compares the job's checkpoint with its streams. | `ImportGuardTest.refusesToReplaceOlderCopyOfJob` |
| A job of 0.3.0 is started after an import has continued it | It failed, but had taken the last claim, so its successor's imports were refused. | It reads its retirement before it claims. | `PublisherTest.continuesRetiredStreamsOnlyAfterRestoreWasDiscarded` |
