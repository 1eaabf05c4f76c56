# Checking the guarantees from outside

## Problem

The simulation runs the state machines, but not Kafka, Ratis, sockets, files or process starts. The promises must also
hold with those, and a user must be able to check them without trusting Keylane's own reports.

## Decisions

- **One cluster for the whole run.** Many short runs would bound the disk more simply, but would never meet a Raft
  snapshot or an old log. A retention of 40 s and a 32 MiB log bound the cluster's disks instead, and make expiry, trimming
  and snapshot repair frequent. Only Kafka grows.
- **P2 compares every entry.** The export names only the lowest and highest key group watermark. An entry that a timer or
  TTL removes between the two is optional, but a hold or window must be present exactly if its timer is.
- **P3 uses the completion time in `checkpoints`.** The alternative was to require that a poll which began after a score was
  visible lists its checkpoint. A deposed leader may still answer with an older history, so that check can raise false
  alarms. The listed time is that of the proposal, which leaves one Raft commit unchecked.
- **A corrupted disk stays "lost" until it is wiped.** A changed byte that no read reaches is never repaired, so a later
  loss of another disk would exceed the tolerance, although `status` is clean.

## Kafka loses transaction markers

The second seed never recovered from a SIGKILL of the broker. Both workers waited in the takeover, for a `read_committed`
consumer of the progress topic. The broker's logs on disk showed the cause: `__transaction_state` had `PrepareCommit` from
before the kill and `CompleteCommit` from after it, but none of the transaction's 11 partitions had a marker.

In Kafka 4.4.0, `KRaftMetadataCache.getPartitionLeaderEndpoint` returns an empty result for a partition without a leader
(read from the bytecode). The rest is inferred from the broker's log. It started on its old metadata, in which it still
led everything, and kept resending the markers to its own port, which was not open yet. After 9 s the controller fenced
the old registration. The partitions then had no leader, and the coordinator treated them like deleted ones.

| Option | Result |
|---|---|
| Abort the open transaction with the admin client, then publish again | Tried on the failed run's files. The job resumed, but **925 scores were missing**. The wrong guess was that the timed-out commit was the lost one. Kafka had acknowledged the lost one, so Keylane had recorded its output as published. |
| Write the commit marker | The public API can only abort. Not built. |
| Repeat `commitTransaction` after a timeout, so that no takeover is needed | Survived an outage of 23 s under load, but failed a test: once the client has dropped its metadata, `send` times out first. |
| `max.block.ms` of 120 s instead of 20 s | Chosen. The same producer continues, and its next commit to a partition also completes the old records. |
| Stop the job if a takeover finds such a transaction | Chosen as well. It replaces an endless wait with the cause, and keeps an aborted transaction from being committed by the next one. |

If the producer's next transaction on such a partition aborts, acknowledged output is lost, and no client can prevent it.
So the guarantees assume a Kafka that writes its markers. The checker's broker then let its controller fence the old
registration before the broker started, which avoided the defect. That is [undone](bugs/E-5-broker-settings.md): a takeover now writes omitted markers.

## A corrupt identity file stopped a node

The first soak ended after 6 minutes: a storage node refused to start, because the changed bytes had hit `node.identity`.
Every other file was repaired without an operator. Rewriting the file would keep the replica, but would trust data whose
owner is unknown. The node now moves the directory's content aside and starts empty.

## A damaged `raft-meta` stopped a coordinator

The second soak ended after 10 minutes. The coordinator recognized corruption by three exception types, but Ratis reports
a damaged `raft-meta` with a plain `IOException`. The rule is now the reverse: any failure that is not about access counts
as corruption, provided that Ratis starts on an empty directory. Otherwise the files are put back. A run of 35 corruptions
passed afterwards.

## Output gaps

All runs were on a shared virtual machine, and none had idle cores to itself.

| Storage collector | Cores | Storage node killed, wiped, rewound: longest gap, ms | Longest storage pause seen |
|---|---|---|---|
| Parallel | 8, shared with a soak | 1,258; 1,666; 697 (one run each) | 1,657 ms |
| G1 | 8, shared with a soak | 645 and 610; 296; 393 (run ended early) | 446 ms |
| G1 | 5 | 273 to 636; 445 to 533; 197 to 407 (three each) | not summarized |

The first row's gaps came after the node's return, so repair was the first suspect. The collector logs showed young
collections instead: replicas allocate alike, so two of them paused together for 1.1 s, which leaves no quorum.

The run that ended early also had worker gaps of 2.6, 4.3 and 5.3 s (killed, paused, cut off). Two earlier runs on
oversubscribed cores never kept up with 20,000 events/s, and one of them had three false worker failovers.

The return of a killed worker misses its 2 s target in each repetition. In the worst one, the new attempt's first checkpoint
took 3.0 s, and the next ones 0.7 to 3 s for 5 s more, against 60 ms before. The likely cause is the cold JVM on saturated
cores; it was not profiled. Not tried: a class data archive, or a warm-up before the worker registers.
The worst pause (6.4 s) came directly after such a return, so the only remaining worker had run for 4 s.

## Can the checks fail?

Unit tests feed each check a wrong history. In addition, a build whose publisher did not wait for the checkpoint ran for
25 s with pauses only. Its output and state were right, and P3 reported 77 scores, among them some that were visible
about 0.8 s early.

## A checkpoint seemed to complete without a quorum

The third soak (24 minutes, 149 faults, 3.6 million records) had one violation: a checkpoint was listed as triggered and
completed while two storage nodes were down. Its offsets showed that it was cut 0.3 s before they were killed, just as
its leader died. The next leader learned of it from the workers, listed that moment as its trigger time, and rightly
committed it with the earlier acknowledgments. The history was wrong, not the checkpoint. A new leader now lists a lower
bound, the trigger time of the last completed checkpoint. The check is unchanged.

## Gaps on dedicated machines

Three runs on 8-core virtual machines of their own met every target in 98 of 99 faults; [the table](#gaps-of-release-010) is below.
So the misses above came from the saturated cores. The exception was a rewind with 723 ms, of which only 160 ms fell in the
5 s before the old directory was restored. Contention for the shared disk is the likely cause; it was not confirmed.

One of the three runs loaded the Kafka client classes before the worker registers. Its worker kills took 1,204, 800 and
1,006 ms, against 1,918, 1,060, 1,261 and 1,817, 1,124, 1,033 without.

Three SIGKILLs of an unmodified broker (down for 1, 10 and 25 s) at 20,000 events/s caused no new attempt, and all output
verified.

## A checkpoint between timers of one time

A soak (seed 204) reported 3,576 P2 violations on checkpoint 18-4047: absent merchant windows and their timers. The ten
printed ones had the time 1700003299999, as did 204 lines of the export. All key groups had the watermark 1700003299998,
and the input 1700003300637. The check assumed that a timer fires only at or below the checkpoint's watermark. But the
cursor can stop between timers of one time, and the watermark then stays 1 ms below it. The check now accepts an absent
timer with its hold or window at `max_watermark` + 1, if the input has reached that time. TTL entries keep the old limit.

An independent review found **the check wrong and such a state legal**. A timer's deletion, state changes and output
share one epoch, and recovery scans from watermark + 1, so it finds exactly the remaining timers. A new case in
`TaskTimerTest` recovers and rescales three times within one time. The relaxed check would have accepted the loss of any
window at that time, so it now also requires that absent timers precede the exported ones of their operator and key group.
It cannot require that one remains: the cursor also stops at the end of a loaded page. The order rule has unit tests
only, and was not applied to the export of seed 204.

## Soaks after the fixes

Each ran at 5,000 events/s on an 8-core virtual machine of its own, and none had a violation.

| Commit | Seed and options | Minutes | Faults | Exports compared |
|---|---|---|---|---|
| e4e10b3 | 205, TLS, four storage nodes | 30 | 238 | 113 |
| 6e9273a | 204, the seed that had exposed the wrong timer check | 30 | 240 | 112 |
| 6e9273a | 100, TLS, the seed that had exposed the wrong trigger time | 30 | 255 | 113 |
| 871c385 | 301, 20 timers per epoch, to exercise the order rule | 10 | 94 | 44 |
| 02eecb1 | 302, TLS, four storage nodes | 11 | 89 | 41 |

## Gaps of release 0.1.0

The table has nine repetitions of each fault, from three runs (seeds 102, 103 and 110). In each run, the cluster, Kafka and
the producer shared one 8-core virtual machine and its disk.

| Fault | Target, ms | Longest gap, ms: median (range) | Rollback |
|---|---|---|---|
| Storage node killed | 500 | 174 (160 to 215) | none |
| Storage node paused | 500 | 195 (167 to 247) | none |
| Storage node wiped | 500 | 199 (179 to 215) | none |
| Storage node rewound | 500 | 217 (162 to **723**) | none |
| Leading coordinator killed | 2,000 | 807 (624 to 941) | none |
| Leading coordinator paused | 2,000 | 788 (683 to 1,197) | none |
| Leading coordinator wiped | 2,000 | 745 (616 to 947) | none |
| Leading coordinator rewound | 2,000 | 915 (643 to 1,160) | none |
| Worker killed | 2,000 | 1,124 (800 to 1,918) | to the last checkpoint |
| Worker paused | 4,000 | 3,312 (2,938 to 3,804) | to the last checkpoint |
| Worker cut off | 4,000 | 3,099 (2,954 to 3,632) | to the last checkpoint |

One rewind missed its target, after the runner had begun to restore the old directory on the disk that all replicas
share. A worker that returns causes a second rollback, which the gap includes. Recovery needs spare CPU: on five saturated
cores, worker faults took up to 6.4 s and storage faults up to 636 ms.

## Runs outside CI before release 0.1.0

| Run | Commit | Result |
|---|---|---|
| Simulation, seeds 0 to 99,999 | bb7eebe | All pass, in about 9 minutes on 8 cores. |
| `keylane chaos` for 30 minutes: seed 204; seed 100 with TLS | 6e9273a | No violation in 240 and 255 faults, with 9 million records each. |
| `keylane chaos` for 11 minutes: seed 302 with TLS and four storage nodes | 02eecb1 | No violation in 89 faults, with 3.3 million records. |
| `keylane chaos` for 12 minutes: seed 910001 with four storage nodes and `storage.cache=16MiB` | bb5175f | No violation in 73 faults, with 3.6 million records and continuous merges and run copies. |
| Kills and pauses during resizing, savepoints, upgrades and a restore | 7e27feb to 3abefaa | `checker verify` passes after the fixes in the [journal](promise-check.md). |
| Power loss on three separate virtual machines | 45599c4 to 17877b4 | `checker verify` passes on 34.8 million records, and none of 16,763 completed checkpoints is lost. |
| 30 minutes at full CPU load | 45599c4 | No failover: the attempt and the term stay 1. The longest gap in a partition is 839 ms, and `verify --sample 0.05` passes. |

The power loss runs follow [Deployment](../docs/operations/deployment.md), with mutual TLS and one node of each role per 4-core machine, on
`faults.properties` at 20,000 events/s. Kafka runs on a fourth machine, which keeps its power. They have 5 power losses of one
machine, 18 of all three and 3 partitions, also during flushes, compactions, log trimming and repair. Checkpoints resume after
under 2 s if one machine fails and the other replicas are current, and after 8 to 14 s if all fail and restart at once. The
longest output gap is 29 s, on disks that are limited to 1,500 operations/s. These virtual disks do not reveal a missing
directory sync; see the [journal](power-loss.md).

The run at full CPU load has a local cluster, Kafka, a load of 30,000 events/s and eight busy loops on 8 cores.

## Named cases on three brokers

Random faults end after seconds, so they could not show that the job stays stopped for as long as a partial failure lasts. The
cases hold one fault for 20 to 70 s, and compare the reaction with a requirement.

| Decision | Reason |
|---|---|
| The load and the checks have their own Kafka listener, which loses a faulty broker at once. | Their 30 s request timeout would be measured as Keylane's gap. |
| One zone's workers reach Kafka through a relay that can hold their bytes. | It needs no privileges, and it delivers a replaced worker's writes late, which a firewall rule would drop. |
| Large values, slow calls and invalid records come from a second source of the fraud job. | The fraud model stays unchanged, and the scores show the effect on other keys. |
| The full disk is a tmpfs in a user namespace, reached through `/proc/PID/root`. | The node starts as usual and gets a real `ENOSPC`. |
| Recovery accepts a worker without tasks during its readmission delay. | The delay is intended. The worker must still rejoin after it. |

Mistakes on the way:

- The checks first lost a deposed broker at the start of the fault. The gap was then their own 9 s, although that broker serves until
  the failover. They now lose it at the failover, and the allowed gap is 2 s.
- The normal p99 included the worker's return from the previous case, which made "normal" too easy. There are now 10 s between them.
- `Process.onExit` of a command that had ended minutes before waited for another process with its pid, so a run never ended.
- Four runs with the defaults of `--cases`, on 8 cores each, used 28 of the 32 cores and gave no result within their time limit.
- A scrub pass over 1,024 shards took over the 4 minutes that `flipped_bits` allows, on an overloaded machine. The scrub now compares small shards in batches.

### Measurements

Commit `b469a0c`, one run of each case, 4,000 payments/s, three storage nodes. Four clusters shared an otherwise idle 32-core
machine: three with three workers on 7 cores, and one with six workers (\*) on 11. No promise was violated. The p99 before the cases
was 295 to 763 ms, with the first two mistakes above, so these runs **do not show a return to 250 ms**. For separate machines, see [Scale](scale.md).

| Case | Measured | Required | Met |
|---|---|---|---|
| `throttled_worker`\* | Gap 781 ms; p99 404 ms after 15 s, 400 after 30 s, 476 before | 1 s; normal | Yes |
| `starved_worker`\* | Not excluded, as a third of a core sufficed; p99 372 and 348 ms | 1 s; normal | Yes |
| `storage_cut`: both ways, inbound, outbound | 1,859; 1,379; 3,237 ms | 5 s | Yes |
| `leader_cut`: the same | 1,291; 955; 2,172 ms, with no new attempt | 5 s | Yes |
| `peer_cut`: both ways, one way | 1,502; 2,355 ms | 5 s | Yes |
| `kafka_cut`: without, with transactions | 5,356; 5,446 ms | 5 s | **No** |
| `paused_broker`: the same | Failover plus 4.1; 0.9 s | Plus 2; 6 s | **No**; yes |
| `zone_cut`: the same | Failover plus 1.4; 2.2 s. p99 331; 212 ms after 30 s | Plus 2; 6 s. 1 s | Yes |
| `killed_worker`: the same, and \* | 685; 680; 1,063 ms. p99 355; 275; 442 ms after 5 s | 1 s; normal | Yes; yes; **no** |
| `slow_storage_node`\* | p99 324 ms, 345 before. `status` does not name the node. | 1.2 times | Yes, except `status` |
| `slow_key_backlog`\* | Gap 8,804 ms; SIGTERM got a last checkpoint | 5 s | **No** |

With three storage nodes no shard can move, so `zone_cut` did not test that requirement.

No worker was excluded in 30 minutes at 1,500 payments/s, with the cluster, a broker and the checks on two cores that other work
also used (`197eab1`, 2.7 million records verified). Nor was one in `equally_slow_workers` or `hot_key`. `flapping_worker` caused 5
attempts in 60 s.

### With the requirements' own limits

Commit `382871ff`, and `ccd2391e` for brokers and zones, on 8-core virtual machines at 4,000 payments/s: three workers and storage nodes, or six of each (\*), which overload such a
machine. The p99 before the cases was 174 ms to 1.7 s there. The last column is the default size and rate on 16 cores, at `a49a157`.

| Case | 8 cores | 16 cores |
|---|---|---|
| `throttled_worker`\* | p99 670 ms after 15 s, 792 before | |
| `starved_worker` | Met without an exclusion, also at 20,000 payments/s, so it does not exercise the detector | |
| Eight cuts between nodes; `kafka_cut` | 1.2 to 3.2 s; 3.7 to 4.4 s | |
| `flapping_worker` | 6 attempts | |
| `paused_broker`: without, with transactions | Failover plus 0.8; 0.2 s | Plus 0.7 s |
| Deposed leaders | 0.9 to 1.9 s. Before `replica.fetch.backoff.ms=100`, two of four **missed** by up to 0.2 s. | |
| `zone_cut`\*: without, with transactions | Failover plus 0.8; 1.4 s | Plus 0.9 s; one handover of 399 ms |
| `rebooted_storage_node`\*, `moves_beside_full_disk`\* | No move; none of 512 shards to the full disk | |
| `moves_under_load`\* | **p99 2,807 and 410 ms**, against 342 and 306 before | 208 ms |
| `killed_worker`\* | **2.0 to 2.4 s** as the first case of a run; 903 ms as the fourth | 464 ms as the fourth |
| `slow_storage_node` | p99 327 ms, 464 before | 212 ms, at most 237 |
| `slow_key_backlog` | 2.7 s | |
| `large_values` | **50 keys had no result for 180 s.** The disk had 24 of the required 30 GB, and no logs were kept. | |
| `cpu_saturation`, 30 minutes, at `82f239b` and `f4a0051e` | No exclusion | |

The other cases, `--measure-gaps 1` and 9 minutes of random faults with TLS passed. As the first case, `killed_worker` had taken 1.1 to 1.6 s at `82f239b` and `f3aeb78`,
mostly in the output takeover. Why it then took longer was not found.

## Three later runs

| Case | Commit | Machine | Result |
|---|---|---|---|
| `flipped_bits`, `divergent_replica` | `ce85761b` | Three workers and storage nodes, 2,000 events/s, busy | PASS; 14 shards and 8 of 8 repaired |
| `large_values` | `ce85761b` | The default size on 32 cores, with enough disk | PASS; gap 801 ms, no new attempt |

## Missed requirements of the cases in 0.3.0

With three workers on 8 cores and 2,000 payments per second, these cases miss a requirement, in single runs and with right results:

| Case | Miss |
|---|---|
| `moves_under_load` | A p99 of 295 ms. With the default cluster size, 0.4 to 2.8 s on 8 cores, and 208 ms on 16. |
| `slow_key_backlog` | It also requires that no checkpoint is declined, and its burst cost a [rollback](../docs/internals/worker.md). The gap was 1.8 s. On 4 cores at 1,000 payments per second, it was 5.04 s after a worker's return, which misses that limit too. |

On 4 cores, so do `killed_worker` (1.0 to 1.3 s), `deposed_input_leader` in transactions (2.2 s), `starved_worker` (a p99 of 294 ms), `wiped_storage_node` (571 ms) and `large_values` (7.6 s).
With the default cluster size on 8 cores, `killed_worker` takes 2.0 to 2.4 s directly after the start.
