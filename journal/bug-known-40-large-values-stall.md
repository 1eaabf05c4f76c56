# `large_values` once stalled for 180 s on a small disk (open)

Found by a run of `keylane chaos`; see [chaos.md](chaos.md).

**Symptom.** 50 keys had no result for 180 s. The disk, which all nodes shared, had 24 of the required 30 GB. No logs were kept.

**Cause.** Unknown, and the run was not repeated. A shared disk fills for all replicas at once, which was [known-19](bug-known-19-two-full-disks.md); three full replicas now trim in turn.
[Aborted attempts](bug-stress-2-aborted-attempts-fill-disks.md) and [a catch-up](bug-storage-4-catch-up-fills-disk.md) could also have filled it, and no longer do.

The case passed later with enough disk. It was not repeated at 24 GB. If its state itself did not fit, no replica could acknowledge, and waiting for space is the only correct behavior.

**Test.** None of its own. `LogSpaceTest.trimsUnflushedLogsOfSeveralFullDisks` covers the likeliest cause.

A later run of `large_values`, with three workers on four cores and enough disk, had right results, no new attempt and a longest gap of 7.6 s. The small disk was not tried again.
