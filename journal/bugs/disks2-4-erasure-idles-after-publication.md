# disks2-4: an erasure after a crash was idle for 60 s

**Found by** a model that [tested this round's fixes](../checks/disks2.md), with `tests/repro/operator/erasure_beside_unpublished_output.py`. c8b0785b caused it.

**Symptom.** After a crash with unpublished output, `state erase` published that output, and continued only a minute later. Its result was right. Three crashes showed it, with `coordinator.failure-timeout=4s`.

**Cause.** The command closes its waiting edit before it publishes, but the leader counts that editor as alive until the failure timeout. If the output becomes visible earlier, the leader starts the edit instead of stopping the job.
The command waited for the stop until its timeout.

**Fix.** The wait also ends when the job has an attempt without tasks. A message that withdraws the editor would not suffice, since another command's edit has the same effect.

**Test.** One case of `LogReplayerTest` failed before. It tests only the condition; the script covers the sequence. **Cost.** None.
