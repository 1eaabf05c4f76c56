# A node whose store and log fill its disk keeps reopening the store (open)

**Found by** a model's independent test of the storage fixes, with 20 MB of live state on disks of 160 and 195 MiB. After its peers had returned, the job ran with right results, but the full node kept its log and reopened its store every 1 to 2 s for the 60 s observed.

**Cause, a guess from the logs.** A pending compaction starts at each opening and fails for lack of space. That closes the store before the log is trimmed.

**Not fixed,** and no fix was tried. A compaction that does not fit could be postponed or abandoned without stopping the store.

**Test.** None yet: the storage tests' simulated store does not compact.
