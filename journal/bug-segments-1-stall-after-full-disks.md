# segments-1: the job stayed stalled after several full disks

**Found by** a model's independent test of the fix of [known-19](bug-known-19-two-full-disks.md).

**Symptom.** With three full disks, 4 of 6 runs had not resumed after 70 or 100 s, although the lagging node had over 50 MiB free again. Freeing space ended each stall, and nothing was lost.

**Causes.**

1. A node noticed that a flush or commit had stopped its store only when it applied a segment, and a stalled job commits none. Meanwhile it discarded log records that this store could never flush, and so reopened with a gap.
2. The repair appended the old epochs behind the records beyond the gap. Files were deleted strictly in order, and the first one had unpublished epochs. So the whole repair stayed in the log, and filled the disk again.
3. The records beyond the gap counted as unflushed. They held their files, and limited the repair to one page per flush.

The first guess was that `hasSpaceForRepair` refused the repair for good. It only slowed it.

**Fix.** The node checks its store every second, and before it discards anything. A file that is still needed no longer holds later files that are flushed and published.
A shard needs no file from before the first record that its chain has accepted.

**Tests.** `FullDiskRecoveryTest` fails without the periodic check, and without either rule for files. The check before a discard has no test of its own.
On real processes, three full disks recovered in 11 to 13 s in 3 of 3 runs; directly before the fix, 0 of 2 recovered within 70 s.
The new test also found [a forgotten outbox](bug-outbox-1-staged-outbox-forgotten.md).

**Cost.** A node whose store has failed no longer serves its log until the next segment. It reopens instead, on a full disk about every 10 s.
