# segments-1: the job can stay stalled after several full disks

**Found by** a model's independent test of the fix of [known-19](bug-known-19-two-full-disks.md), on an overloaded machine.

**Symptom.** With three full disks, 2 of 4 runs had not resumed after 70 and 100 s, although the lagging node had over 50 MiB free again. With two full disks and a savepoint, 1 of 3 runs stalled for 100 s. Freeing space ended each stall, and nothing was lost.

**Suspected causes.** A node reopens with a gap in its log, and `LogTrimmer.hasSpaceForRepair` may then refuse the repair that would close it. Also, a failed store stayed open for 42 and 100 s before the node noticed.

**Open.** No fix has been tried. It is intermittent, and has no test.
