# space-2: a coordinator with a full disk is ready and "Healthy"

**Found by** a model's independent test of full disks.

**Symptom.** 15 s after a follower's disk was filled, its `/ready` was 200 and `status` said Healthy. After a planned stop of the leader, the follower exited, and the job wrote no output for the 30 s observed (2 of 2 runs).

**Cause.** Ratis preallocates segments of 4 MiB, so appends succeed on a full disk, but a vote needs a new file. `RatisLog` probed the disk only at its start. The leader also never reported a failure of its own.

**Fix.** Each second, `DiskProbe` requires free space for a segment and a vote, and creates a file of one byte. While either fails, the coordinator is not ready, `status` is Degraded and names it,
`cluster restart` waits, and no leadership is transferred to it. The status includes the leader's own failure. A leader with a full disk keeps leading, because it could not record its vote for a successor.

**Rejected.** Writing a whole segment, as the probe at the start does: that is 4 MiB per second, and takes the last free space just when an election may need it.

**Tests.** `UnwritableDirectoryTest` and `WorkerStatusTest.namesLeaderWithFullDisk` fail without the fix. `DiskProbeTest` covers the free space.
On real processes, each coordinator had a tmpfs of 32 MiB. A follower's space, the leader's space and a follower's inodes were exhausted in turn. Before the fix, all three cases were ready and Healthy after 15 s.
With it, each was not ready within about 1 s and Degraded, and Healthy again once the files were deleted (one run each).

**Cost.** One thread, and one unsynced file creation per second. Blocks that are reserved for root do not count as free. A user's quota shows only once it is exhausted.
