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

## The paused catch-up was too slow

**Symptom.** At `e80de5d1`, the script failed once on busy cores: after 45 s, the node had 77 MiB of log, 36 MiB of store and 85 MiB free, and was not current. It failed again in 1 of 8 runs on overloaded cores, with a trace of the log's files.

**Wrong guess.** The rule that [counts a disk as full after a store failure](segments-1-stall-after-full-disks.md) was the first suspect. But three openings are the normal count: the store had never failed.

**Cause.** The node was not stuck. It copied one page every 4 to 6 s, for two reasons.

1. A requested flush waits for an epoch on which the replicas agree. A paused catch-up never reaches it, so the flush started after its timeout of 3 s, and the periodic commit followed a second later.
2. Each shard copies from another peer, so one can fall behind. It then counts each file with a later epoch as unflushed, also those that are only retained for peers. One page was enough to pause the catch-up again.

**Fix.** While segments wait for a flush, the store seals, flushes and commits at once, and the node looks for the result every 100 ms. After such a pause, it deletes all flushed files.

**Rejected.** Counting only each shard's own records: the files would still be held, and so leave a thinner margin for the pages in flight.

**Tests.** `LogSpaceTest.catchesUpOnSmallDiskWithoutWaitingForFlushesOfPeers` takes 1.7 s of simulated time, and 25 s without the immediate flush. `retainsNoFlushedFileAfterSegmentsHaveWaitedForSpace` fails without the second rule.
The script passed 5 of 5 runs on overloaded cores.

**Cost.** A node that is short of space writes more and smaller runs, and keeps less log for an absent peer. Not measured.
