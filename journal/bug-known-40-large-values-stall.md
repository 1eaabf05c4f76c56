# `large_values` once stalled for 180 s on a small disk (open)

Found by a run of `keylane chaos`; see [chaos.md](chaos.md).

**Symptom.** 50 keys had no result for 180 s. The disk, which all nodes shared, had 24 of the required 30 GB. No logs were kept.

**Cause.** Unknown, and the run was not repeated. A shared disk fills for all replicas at once, which is [known-19](bug-known-19-two-full-disks.md).
[Aborted attempts](bug-stress-2-aborted-attempts-fill-disks.md) and [a catch-up](bug-storage-4-catch-up-fills-disk.md) could also have filled it, and no longer do.

**Test.** None of its own. The expected failure of known-19 shows the likeliest cause.
