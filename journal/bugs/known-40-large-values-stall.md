# `large_values` stalled on a small disk

Found by a run of `keylane chaos`; see [chaos.md](../chaos.md).

**Symptom.** 50 keys had no result for 180 s. The disk, which six storage nodes shared, had 24 of the required 30 GB. No logs were kept.

**Reproduction.** An eighth of that load, with values of 900 kB, on one tmpfs for six nodes. The stores alone take 1,150 to 1,620 MiB at its end. Each cell is one run.

| Disk | 0.2.0 | Before this fix | After it |
|---|---|---|---|
| 3,000 MiB | 12 s | 11 s | Not run |
| 2,100 MiB | Not run | 26 s; each store failed at least 9 times | 14 s; no failure |
| 1,700 MiB | Stalled | Stalled, with 930 MiB of logs | Stalled, with 350 MiB of logs and 1,350 MiB of stores |

**Cause.** Only a catch-up waited for space. Live segments filled the log faster than it was flushed, and also took the space that a full node had freed for its flush.

**Fix.** Live segments wait too, while the unflushed log exceeds two thirds of the free space, or discarded records await their flush.

**Test.** `FullDiskRecoveryTest.flushesInTurnOnSeparateFullDisksBesideStagedEpochs`.

**Cost.** A node that is short of space acknowledges nothing until its flush ends, which starts within 3 s.

## Nodes that share a disk

The fix above did not end the stall at 1,700 MiB. A reservation among processes seemed necessary, but the nodes already report who discards first.

**Causes.** The other nodes' failed log writes were repeated every second, and took what the first node had freed for its flush. Their stores also [kept overwritten values and free extents](disputes-2-compaction-fails-on-full-disk.md).

**Fix.** While a peer with a lower name is discarding, a node skips up to 15 retries in a row, unless the free space also holds its own flush. Without that limit, a peer that never flushes would block the write for good.

**Tests.** `FullDiskRecoveryTest.flushesInTurnOnSharedFullDisk` was the expected failure. `retriesLogWriteBesidePeerThatNeverFlushes` fails without the limit.

On real processes, three nodes with 50 MB of state shared a tmpfs, and another file took all free space. At `15ebd28d`, the job stalled for the 55 s observed, in one run. It now finished in 3 of 3 runs, and in 2 of 2 with 70 MB.
One run with only the store's fix also finished, so only the simulated test shows the need for the skipped retries. The six nodes on 1,700 MiB were not run again; their stores alone nearly fill that disk.

**Limit.** Each node still regards all free space as its own, so their flushes and merges can fail together. A disk that does not hold every node's state, flush and unfinished checkpoint needs space from the operator.

**Cost.** If two separate disks are full and little space is freed on the second, its log resumes up to 15 s later.
