# overload-2: 50,000 input files end two coordinators

**Found by** an independent test of 0.4.0 by a model (`many_files_end_coordinators.py`).

**Symptom.** Coordinators ran out of direct memory, the job had no output after 150 s, and about 30 elections stalled the cluster's other job.

**Causes and fixes.**

1. The job had 50,000 key groups. See [overload-1](overload-1-key-group-overflow.md).
2. The leader answered each report of a holder that was behind with the whole job, 6 to 10 MB, although earlier copies were on their
   way. Whole backups to one node are now limited to 4 MiB/s, with a backoff of up to 10 s while it stays behind and no commit waits.
3. With those two fixed, the job finished, but after 27 elections. Thread dumps showed all three coordinators decoding worker reports:
   each heartbeat repeated all uncommitted acknowledgments, with 50,000 positions each, and went to all coordinators once the leader
   was late. A report now has each new acknowledgment, and repeats on average 4,096 positions.

**Tests.** `JobBackupTest.limitsBytesOfRepeatedBackupsToHolderThatIsBehind` and `AcknowledgmentThrottleTest`.

**Cost.** After an election, a worker with over 4,096 positions in its open acknowledgments takes one heartbeat per 4,096 to repeat
them. Each checkpoint still costs the coordinators time in proportion to the files.

**Result.** On four cores of an overloaded machine, the job finished in 87 s without an `OutOfMemoryError`, but still with 5 elections (one run).
