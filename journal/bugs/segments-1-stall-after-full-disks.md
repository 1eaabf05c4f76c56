# segments-1: the job stayed stalled after several full disks

**Found by** a model's independent test of the fix of [known-19](known-19-two-full-disks.md).

**Symptom.** With three full disks, 4 of 6 runs had not resumed after 70 or 100 s, although the lagging node had over 50 MiB free again. Freeing space ended each stall, and nothing was lost.

**Causes.**

1. A node noticed that a flush or commit had stopped its store only when it applied a segment, and a stalled job commits none. Meanwhile it discarded log records that this store could never flush, and so reopened with a gap.
2. The repair appended the old epochs behind the records beyond the gap. Files were deleted strictly in order, and the first one had unpublished epochs. So the whole repair stayed in the log, and filled the disk again.
3. The records beyond the gap counted as unflushed. They held their files, and limited the repair to one page per flush.
4. With 20 MiB free, a flush of 60 MB failed, and the reopening freed its space again. The disk never counted as full, so the node discarded nothing, and repeated that flush. A variant of the finder's script showed this after the first three were fixed.

The first guess was that `hasSpaceForRepair` refused the repair for good. It only slowed it.

**Fix.** The node checks its store every second, and before it discards anything. A file that is still needed no longer holds later files that are flushed and published.
A shard needs no file from before the first record that its chain has accepted.
After a failure of the store, a disk also counts as full while the unflushed log exceeds two thirds of its free space.

**Tests.** `FullDiskRecoveryTest` fails without the periodic check, without either rule for files, and without the rule for a failed flush. `FailedStoreLogTest` fails without the check before a discard.
On real processes, three full disks recovered in 11 to 13 s in 3 of 3 runs; directly before the fix, 0 of 2 recovered within 70 s.
The new test also found [a forgotten outbox](outbox-1-staged-outbox-forgotten.md).

**Cost.** A node whose store has failed no longer serves its log until the next segment. It reopens instead, on a full disk about every 10 s.
