# State of the fixes after 0.4.0

Models' independent tests of 0.4.0 left scripts for 139 bugs. Each has a fix. The README's known issues list the remainders, and all other open bugs.
Remainders for which no fix exists are [assumptions](../../docs/reference/guarantees.md#assumptions): broadcast-11, broadcast-12, listed-3, listed-5, listed-13, listed-17, known-15, rules-4, and erasure-7 without a portable savepoint.
A second model read each proof, and rejected five others. A [later reader](fixes3.md) confirmed that of edges-1, and rejected that of known-17.

## Further finds

| Tested code | Reports | Finds | Open |
|---|---|---|---|
| 0.4.0 | [core](core.md), [inputs](inputs.md), [operator](operator.md) | 23 | |
| The first fixes | [claims](claims.md), [watermarks](watermarks.md), [commits](commits.md), [buckets](buckets.md), [offsets](offsets.md) | 10 | |
| `9098e712` | [state](state.md), [rules](rules.md), [recovery](recovery.md) | 3 losses, 4 wrong answers, 5 stops or stalls, 1 other | Part of state-2; rules-4 is an assumption |
| Their fixes | [tables](tables.md), [uploads](uploads.md), [replay](replay.md), [ports](ports.md) | 2 losses, 3 wrong answers, 5 other | |
| `077dc676` | [history2](history2.md), [clients2](clients2.md), [operator2](operator2.md) | 3 wrong answers, 2 leaks, 3 stalls, 2 other | Part of operator2-3 |
| Their fixes, and those of known issues | [copies](copies.md), [erasures](erasures.md), [bursts](bursts.md), [disks2](disks2.md) | 1 loss, 2 wrong answers, 3 stops, 4 other | copies-1, copies-2, erasures-3 |

Twelve of the 23 in the middle rows came from earlier fixes, and eight of the last 20. The authors of the latest fixes, CI and the chaos runs found ten more:
verdict-1 (partly open), verdict-2, dashboard-13 and -14, two wrong rates, lookups-3, and chaos-1 to -3.

## Long checks

None ran on the last commit, and all but three chaos cases shared the machine, so time limits were not judged.

| Check | Code | Result |
|---|---|---|
| The scripts for the bugs of 0.4.0, and of security | `31d85306` | 183 of 185 pass. gateway-11 can no longer trigger its fault, and [its replacement](../bugs/gateway-2-stale-lookups.md) passes. listed-8 misses its moment, on 0.4.0 too, so only a simulation shows that fix. |
| Their controls | `31d85306` | All 185 pass. |
| The scripts for earlier bugs | `2f670cdf` | 150 of 152 pass. power-7 is incomplete, as on 0.4.0. **coordinator-2 failed** at a load average of 290: its job of 24,000 files had not ended after 65 s. It passes on `31d85306` at a load of about 100. Load is the likely cause, which was not proved. |
| Chaos: two soaks, the cases and the broker faults | [Three builds](long-checks-chaos.md) | No violation by the product. 31 aligned and 34 elastic cases of 41 have a verdict; `killed_worker` misses its limit alone too. |
| Simulation: half aligned, the rest elastic or extended, with nine kinds of run | `077dc676`, `2f670cdf` | No failure in the first 28,500 seeds from 5,000,000, and in the first 20,000 from 5,100,000 |
| The power-loss soak | [history2](history2.md) | Passes before and after the store's fixes |
| Data of all four releases; the demo, tutorial and examples | `077dc676` | [Pass](operator2.md) |
| One hour of load | `077dc676` | Verified output, one attempt, and no growth of disk or latency; see below |

The hour ran the fraud job at 6,000 events/s on two cores, with 200,000 cards, heaps of 1 GiB, and a retention that passed every 12 minutes.

| Minutes | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|
| Median of each second's p99, ms | 214 | 166 | 137 | 142 | 150 |

From minute 14 on, a storage node's directory had 469 to 604 MB, and its anonymous memory 1,005 to 1,193 MB. Workers rose slowly from 970 to 998 MB, and coordinators stayed below 240 MB. Open files and threads did not grow.

`features/random_operations.py` in `tests/repro` replaces a script whose model expected a longer TTL to discard a new entry.
endpoints-12's script passes without a failing writer; a copy with a lower quota exercised the fix.

## Not done

- **Fixes left to try for a loss or wrong answer:** known4-16 ([align each epoch with a record of several effects](bursts.md)), state-2 (intersecting quorums for the cluster's record), erasure-7 (two options in its entry),
  verdict-1, and copies-1 (no rolling state of 0.4.0 is complete for one window).
- **No independent tester has tried** the fixes of erasures-1 and -2, bursts-1, disks2-1 to -4, chaos-3, dashboard-13 and -14, the second fix of verdict-1, and the 503 of `5d9b35dd`. Each report names the fixes that it only read.
- **Looser tests:** `LookupScenarioTest.hedgesAroundPausedReplica` lets 5 of 20 seeds take up to 150 ms. `ShardMoveTest` no longer loses two replicas of shard 0. `UnpublishedEpochTest` permits 4,520 epochs instead of 4,200.
  Two lookup tests drop relayed notices. `ReleasedFeatureDataIT.importsExport` expects incomplete values since rolling-1.
- **Leads from reading:** a shadow's erasure may reach the older savepoints of a job that 0.4.0 has imported. A last-resort joint move may have backup quorums without a common node.
  A pattern `orders` may claim a deleted topic of `orders.eu` in a replay. `deposed_untuned_broker` had a gap of 5.6 s under load.
- No new attempt: known-16, known-39, record-2, space-1, audit-3, endpoints-9, streams-leads, and topics-1 on another worker. known-14 has no test.
- The races were not repeated on cores where 0.4.0 fails them.

## Costs to reconsider

The [main job](../costs-after-0.4.md) shows none at `2a5d76f7`, before commits waited for a second backup. Measured once each, on a shared machine:

- A pattern with an exclusion took 40 s instead of 12 s, and a join 77 s instead of 61 s.

Not measured:

- While the leader reaches only one replica of shard 0, the job publishes nothing, and savepoints fail (copies-2).
- After the import of an export of 0.4.0, a young job's rolling values are incomplete for up to one window.
- During the first pass of an elastic replay, all lookups get 503.
- For an S3 increment and each round of a schedule, the storage nodes read all the runs that it relies on.
- A new job on a topic with a custom partitioner reads on one task for at least 5.5 minutes, unless it declares its former partition counts.
- After a majority of the coordinators restarts, a dead replica of shard 0 delays the job by 30 s.
- Without a leader, lookups get 503 for moving shards.
- An erasure exits with 1 while a savepoint from the time of a backfill exists.
