# `large_values` stalled on a small disk (partly fixed)

Found by a run of `keylane chaos`; see [chaos.md](chaos.md).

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

## Open: nodes that share a disk

Each node regards all free space as its own. On a full disk, the others take what the first has freed, so its flush never fits. The fix above was the attempt, and it did not end the stall at 1,700 MiB.
A fix needs a reservation among processes. `FullDiskRecoveryTest.failsToFlushInTurnOnSharedFullDisk` is the expected failure.
