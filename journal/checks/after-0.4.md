# State of the fixes after 0.4.0

Models' independent tests of 0.4.0 left scripts for 139 bugs. Each has a fix. The README's known issues list the remainders, and all other open bugs.
Remainders for which no fix exists are [assumptions](../../docs/reference/guarantees.md#assumptions): broadcast-11, broadcast-12, listed-3, listed-5, listed-13, listed-17, known-15, rules-4 and edges-1.
A second model read each proof, and rejected six others.

## Further finds

| Tested code | Reports | Finds | Open |
|---|---|---|---|
| 0.4.0 | [core](core.md), [inputs](inputs.md), [operator](operator.md) | 23 | |
| The first fixes | [claims](claims.md), [watermarks](watermarks.md), [commits](commits.md), [buckets](buckets.md), [offsets](offsets.md) | 10 | |
| `9098e712` | [state](state.md), [rules](rules.md), [recovery](recovery.md) | 3 losses, 4 wrong answers, 5 stops or stalls, 1 other | Part of state-2; rules-4 is an assumption |
| Their fixes | [tables](tables.md), [uploads](uploads.md), [replay](replay.md), [ports](ports.md) | 2 losses, 3 wrong answers, 5 other | |
| `077dc676` | [history2](history2.md), [clients2](clients2.md), [operator2](operator2.md) | 3 wrong answers, 2 leaks, 3 stalls, 2 other | Part of operator2-3 |
| Their fixes, and those of known issues | [copies](copies.md), [erasures](erasures.md), [bursts](bursts.md), [disks2](disks2.md) | 1 loss, 2 wrong answers, 3 stops, 4 other | copies-2, erasures-3 |
| `91e2fa91` | [history3](history3.md), [clients3](clients3.md), [operator3](operator3.md), [fixes3](fixes3.md) | 2 losses, 5 wrong answers, 1 leak, 5 stops, 3 other | |
| Their fixes, and those of known issues | [skips](skips.md), [sources](sources.md), [logs](logs.md), [predecessors](predecessors.md), [lowered](lowered.md), [clears](clears.md) | 8 wrong answers, 5 stops, 3 other | skips-2, lowered-2, sources-1 to -3, logs-3 |
| Their fixes, and eight earlier ones | [last](last.md), [losses](losses.md), [leaks](leaks.md) | 1 wrong answer | |

The authors of fixes, CI and the chaos runs found eleven more: verdict-1 and -2, dashboard-13 and -14, two wrong rates, lookups-3, chaos-1 to -3, and copies-3.
**The finds have not ended.** Fixes caused 12 of the last 34, and several others were gaps in a fix. All recent losses and wrong answers needed a lost coordinator log, a mirror, a bounded or wrapped source,
a shadow job, elastic checkpoints or data of 0.4.0. The recorded histories lost no data and repeated no output.

## Long checks

The product code after `cb6d435a` differs only in how a portable savepoint and a restore on a mirror treat skips. All checks but the benchmark shared the machine at a load average of 60 to 260, so time limits were not judged.

| Check | Code | Result |
|---|---|---|
| The scripts for the bugs of 0.4.0, and of security | `cb6d435a` | 182 of 185 pass, and three are incomplete; see below. |
| The scripts for earlier bugs | `b61756e5` | 150 of 152 pass. power-7 is incomplete, as on 0.4.0; for upgrade-5, see below. Their controls have not run. |
| The five scripts of the races repair-1 and features-3 | `b61756e5` | Each passes five times in a row on cores where 0.4.0 fails it. |
| `keylane demo`, and `keylane chaos` with seed 74347338 | `d52d87aa` | Pass |
| An elastic soak of 30 minutes, with local recovery and TLS | `cb6d435a` | No violation: seed 480102, 169 faults, 9,000,008 records, 93 exports |
| An aligned soak, the chaos cases and the broker faults | [Earlier builds](long-checks-chaos.md) | No violation by the product. Several cases miss a time limit, `killed_worker` also alone. |
| Simulation: half aligned, the rest elastic or extended | `077dc676`, `2f670cdf`, `332d7792` | No failure in 28,500 seeds from 5,000,000, 25,000 from 5,100,000, and 9,000 from 6,000,000 |
| The power-loss soak | [history2](history2.md) | Passes before and after the store's fixes of that time |
| Data of all four releases, and the tutorial | `cb6d435a` | Pass in CI. The examples last ran on [`077dc676`](operator2.md). |
| One hour of load | `077dc676` | Verified output, one attempt, and no growth of disk or latency; see below |
| The main job against 0.4.0 | `b61756e5` | [No cost shows.](../costs-after-0.4.md) |

| Incomplete script | What is known |
|---|---|
| gateway-11 | Its trigger can no longer occur. [Its replacement](../bugs/gateway-2-stale-lookups.md) fails on 0.4.0, and passes on `d52d87aa`. |
| listed-8 | It got no status for 5 s, and usually misses its moment, on 0.4.0 too. [A narrower replacement](../bugs/listed-8-unassigned-worker-resumes-job.md) fails on 0.4.0, and passes on `b61756e5`. |
| security-3, `sink_exception_message.py` | Its job reported nothing for 150 s. CI had begun to use the same range of ports 30 s earlier, which is the likely cause, and not a proved one. It then passed 26 of 26 runs on other ports. |
| upgrade-5 | `cluster upgrade` found no leader. The script passed once afterwards, which explains nothing. Load is a guess; the logs are gone. |

On `2f670cdf`, coordinator-2 had failed once at a load average of 290, also without a proved cause. [A test's broker](../bugs/test-broker-exit.md) once ended for an unknown reason.

The hour ran the fraud job at 6,000 events/s on two cores, with 200,000 cards, heaps of 1 GiB, and a retention that passed every 12 minutes.

| Minutes | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|
| Median of each second's p99, ms | 214 | 166 | 137 | 142 | 150 |

From minute 14 on, a storage node's directory had 469 to 604 MB, and its anonymous memory 1,005 to 1,193 MB. Workers rose slowly from 970 to 998 MB, and coordinators stayed below 240 MB. Open files and threads did not grow.

`features/random_operations.py` in `tests/repro` replaces a script whose model expected a longer TTL to discard a new entry.
endpoints-12's script passes without a failing writer; a copy with a lower quota exercised the fix.

## Not done

- **Open losses and wrong answers:** skips-2, state-2 and lowered-2. Each has an attempt in its entry.
- **Two fixes cause a lesser bug, and were kept:** copies-2 (state-1's) and sources-1 (clients3-2's), which refuses a program that worked on 0.4.0.
- **No fix was built** for those two, sources-2 and -3, logs-3, erasures-3, the rest of operator2-3, known-17 and known4-15. known-14 has no test.
- **No independent run with other input:** last-1, logs-2 (no verdict), erasure-12 (no run reached the fix, nor need its script), gateway-1, payments-4, listed-7 and -16, broadcast-15 and -17, repair-2, overload-2 and -3, features-13 and -16,
  and savepoints-10. chaos-2, dashboard-14 and verdict-2 were only read. Each report names further cases that it did not run.
- **Missing tests:** the runbook's remedies against each kind of source and operator; space-1's rules for the log and the scrub; known4-17's shared budget; backfills that start between random erasures.
  Only scripts cover predecessors-3 and the command's refusal of an elastic skip. The unit tests of storage-5, logs-2 and the shared test ports were not seen failing.
- **Changed tests:** `UnpublishedEpochTest` permits 4,520 epochs instead of 4,200, by the rule of endpoints-9's fix. `ShardMoveTest` expects moves only once shard 0 has a quorum again.
  `ReleasedFeatureDataIT` expects incomplete rolling values. Each has had a second reader.
- **Leads:**
  - A pending skip whose fingerprint has no count may move to an earlier, equal record of a lagging mirror (by the code).
  - The bytes of unfinished TLS handshakes do not count toward the budget of unauthenticated clients (by the code).
  - A new coordinator once failed to rename Ratis's `raft-meta.tmp` during a vote; see [losses](losses.md).
  - `deposed_untuned_broker` had a gap of 5.6 s under load.

## Costs to reconsider

Measured once each, on a shared machine:

- A pattern with an exclusion took 40 s instead of 12 s, and a join 77 s instead of 61 s.
- A storage node applied no other segment for about 17 s while it expanded a `clear` of 600 MB.

Not measured:

- While the leader reaches only one replica of shard 0, the job publishes nothing, and savepoints fail (copies-2).
- After a majority of the coordinators restarts, a dead replica of shard 0 delays the job by 30 s, and two dead storage nodes block all changes outside a running job.
- Each rolling state of 0.4.0 is incomplete for one longest window after the upgrade.
- Default lookups align an elastic job's checkpoints, and get 503 during the first pass of a replay.
- A partly applied record of an elastic job stops it until the operator chooses a remedy.
- For an S3 increment and each round of a schedule, the storage nodes read all the runs that it relies on.
- A new job on a topic with a custom partitioner reads on one task for at least 5.5 minutes, unless it declares its former partition counts.
- Without a leader, lookups get 503 for moving shards.
- An erasure exits with 1 while a savepoint from the time of a backfill exists, or one that another job may need.
