# A node that caught up filled its disk with its own log

Found by a model's independent test of the state service.

**Symptom.** Two seconds after a restart, the log had taken all free space. Each flush then failed, and nothing could be trimmed.

**Cause.** The catch-up was limited only by memory, and outran both the flushes and the measurement of the free space.

**Fix.** A catch-up pauses while the unflushed log exceeds two thirds of the free space, counting what was appended since the last measurement. Flushes are requested at half of it, so the pause ends by itself.
When space is short, the next file is now started at once, because only a file with a successor is flushed and deleted.

**Failed attempts.** Pausing the requests to peers was not enough, nor was pausing the waiting orphans too: after a reconnection, a worker delivers the segments that it has buffered.
The pause therefore applies to each segment that is known to be committed. Segments that a checkpoint waits for never pause.

**Not done.** A disk that is full already, with segments that cannot be applied without a flush, still needs space from the operator. Deleting them would have replaced whole shards after each replay on a full disk.

**Test.** `LogSpaceTest.catchesUpOnlyAsFastAsFlushesFreeDiskSpace`. **Cost.** On a nearly full disk, a catch-up runs at the speed of the flushes. Not measured.

**Open again, intermittently.** At `e80de5d1`, the script failed once on busy cores: after 45 s and three openings of its store, the node had 77 MiB of log, 36 MiB of store and 85 MiB free, and was not current.
It had passed at `0086a871`, and passed twice at `af326db2`, which does not show that it is fixed. The cause is unknown, and so is whether the node would have recovered later.
Such a log is above two thirds of the free space, where a node that has had a store failure [counts its disk as full](bug-segments-1-stall-after-full-disks.md); that rule is the first suspect. There is no deterministic test.
