# Under load, a returning storage node's repair never ended

Found by a model's stress test of 0.3.0. Release 0.2.0 did not have it.

**Symptom.** With 230 MB in four shards, 3,000 payments/s, and 1 MiB for the repair rate and both log sizes, all shards were
under-replicated after 210 s and 8 finished copies. At 1.9 TB per node, the defaults have a worse ratio, so one reboot would suffice.

**Cause.** The log is per job, so an import held all shards' segments, and dropped its own beyond four times the log's size. That relied on
a second, shorter copy. Since sources are verified, each copy waits for digests of the whole shard, so the second was as long as the first.

## Options

| Option | Result |
|---|---|
| Keep a verification for later copies from the same source | Not built. The later runs would be unverified, and an error in them would then outvote the correct replica. Marking the copy as unverified instead would spread that mark through a rolling restart. |
| Count only the shard's own segments against the limit | Not built. The log still holds all of them: 35 GB per 20 minutes at 29 MB/s, indexed in memory and replayed at a start. Some ratio still fails. |
| Install the copy, apply segments, and verify before serving | Not built. It needs a new durable state, a rejected copy has replaced the shard's own newer runs, and a copy that itself outlasts the limit repeats. |
| Apply the segments to runs above the unfinished import | Not built. It would need the least space, but flushes and merges drop tombstones by looking at older runs, which are missing. |
| **Spill the shard's segments to files of its own** | Kept. One copy at any ratio. Verification, messages and stored formats are unchanged. |

## Decisions

- **Spill late.** An import spills at the limit at which a live shard is flushed, so a short one writes nothing twice. Its limit of four times the log's size is gone.
- **Spill files are temporary.** Recovering them would add a second chain to the replay. So the shard acknowledges nothing until the store has flushed them; otherwise a
  restart would leave a gap before acknowledged segments. A restart during a copy needed a new verification before too.
- **Memory holds one object per file,** which covers up to 8 MiB of log records. The index of a file is rebuilt when it is applied.
- **Spilling continues while the files are applied,** which also takes long for a hot shard. The applier alternates between 8 MiB of them and the live segments.
- **Digests are paced by deadline.** The delay was added to each step's duration. With steps of half the interval, a digest read 1.15 times the repair rate instead of 2.

**Cost.** The receiver reads the log records of a long import once more, and writes the shard's segments once more. The shard serves one flush later.

**Limit.** If a job's spill files exceed the remaining free space, they are dropped and the copy repeats, as before. A shard also needs another copy if it falls behind both peers' logs during an import.

## Tests

`LongRepairScenarioTest` has the real coordinator, and digests of 10 or 30 s: a returning node, a move to an added node, a decommissioning, and restarts of all nodes in turn.
Without the fix, none ends within 2 minutes. With it, each needs exactly one copy per shard. My first version of the move passed without the fix: a learner with few shards logs too little in 10 s.
`SpillTest` covers new attempts, parts, outboxes, restarts, corruption, scarce space, erasure and deletion.

Two tests had described the old mechanism:

- `RepairTest.boundsLogOfLongCopy` allowed 140 log files, and now 15.
- `RunRepairTest.resumesCopyAfterEitherSideRestarts` required second copies, and now forbids them. Its limit is relative to an undisturbed repair, which fell from 4.42 to 4.11 MB.
  The interrupted repair fell from 5.82 to 5.62 MB. The factor is now 1.4 instead of 1.35, which lowers the limit from 5.97 to 5.76 MB.

## Measurements

The fraud job on real processes and four shared cores, one run each, with the settings of the symptom unless stated. All output was correct, and each node made 4 copies for its 4 shards.

| Run | Ended after |
|---|---|
| An outage of 15 s, after 1.6 million payments | 90 s |
| Logs of 2 MiB; the same after 2.4 million payments | 95 s; 128 s |
| No preload | 17 s |
| The default repair rate, 4.3 million payments, 6,000 per second | 7 s |
| `cluster decommission` after 1 million payments | About 130 s |
| `cluster restart` after 1 million payments, each storage node down for 15 s | 345 s for 7 nodes |

Only the first row was also run on 0.3.0. Seeds 940100000 to 940100999 passed in each of the four kinds of random simulation; in them, 3,331 imports applied spill files.

**Independent attempt.** `SpillFaultTest` combines power losses of the receiver and the sources, full disks, replaced disks, cancelled moves and new attempts during spills. All 80 seeds passed, half of them on the production store; CI runs 8.
A second reader found both changed tests as strict as before: `resumesCopyAfterEitherSideRestarts` has a lower limit in bytes, and `boundsLogOfLongCopy` allows 15 log files instead of 140 and still requires an unfinished copy.
