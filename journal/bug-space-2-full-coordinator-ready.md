# space-2: a coordinator with a full disk is ready and "Healthy" (open)

**Found by** a model's independent test of full disks.

**Symptom.** 15 s after a follower's disk was filled, its `/ready` was 200 and `status` said Healthy. After a planned stop of the leader, the follower exited, and the job wrote no output for the 30 s observed (2 of 2 runs).

**Cause,** from the code. Ratis preallocates segments of 4 MiB, so appends succeed on a full disk, but a vote needs a new file. `RatisLog` probes the disk only at its start, and `describeFailure` does not check it.

**Fix.** None was attempted, for lack of time. A background thread could write and sync a probe file each second, and `describeFailure` could require a recent success. `LeadershipMonitor.listCoordinators` would also have to report the leader's own failure, which is always empty.

**Test.** `UnwritableDirectoryTest` asserts the wrong behavior. It simulates the full disk with a renamed directory.
