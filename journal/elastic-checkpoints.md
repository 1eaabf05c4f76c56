# Elastic checkpoints

**Status:** built. [elastic-by-default.md](elastic-by-default.md) continues with the [open checks](#before-auto-may-select-it).
`docs/internals/elastic-checkpoints.md` describes the protocol, and [local-recovery.md](local-recovery.md) its planned extension.

## Problem

On 147 busy machines, release 0.3.0 processed 1.26 of 2 million events/s. A typical read or staging request took 20 to 30 ms, but the phases that wait for all of them took 175 and 154 ms.
A model of 50 workers predicted a p99 of 370 ms for a shorter global checkpoint, and 246 ms for an epoch per worker (210 ms with further tuning).

## Decisions

| Subject | Rejected | Chosen, and why |
|---|---|---|
| Cursor | One number per worker: the last checkpoint that it has admitted. The coordinators would keep all vectors since the lowest cursor. | One epoch per sender. Nothing else is retained, and each sender is admitted by itself. It costs a byte per pair of workers in each Raft entry: 2.5 KB at 50 workers. |
| Aligned epochs | A flag in acknowledgments, and a second commit rule | One rule: a vector must cover each cursor. An aligned epoch has cursors equal to its epoch, so the rule gives the former behavior. A worker may align any epoch by itself. |
| Storage and read floors | Applying through the lowest epoch. Tasks would need two completed epochs, and a paused worker would stop the cache eviction of all others. | Each worker's own epoch. Tasks do not know the mode. A storage directive has a byte per shard while the epochs differ. |
| Commit notices | A flag that says whether a floor is job-wide | Floors, parents and applied positions always commit only their shards. Stage requests declare the common commit, so that a node without a coordinator still applies unread shards. |
| Commits of single shards in the segment log | A new log version | They are not logged. Instead, a replay never discards segments because of a commit, so it needs only the parents. |
| Floors in the recovery epoch | Floors per shard in the read client's hot path | `ParentFloorTransport` rewrites them, only after an unaligned checkpoint. |
| Padding | Up to the highest epoch, which gives the first epoch two different parents | One epoch further, so all shards have the same parent. |
| History | One entry per lowest epoch: output would precede its listed completion. Several entries with one `epoch`: clients order by that field. | Each commit is listed. The response's `epoch` adds the attempt's partial checkpoints, and the identifier gets a suffix. |
| Commit rate | A commit for each acknowledgment | A partial checkpoint waits 10 ms. Workers that finish together cost one entry per epoch, as before. The value is not tuned. |
| A broken link between two workers | Ignoring it. Both commit, so the coordinators would see no delay, while all timers stop. | An epoch waits for the frames of committed epochs. |

The protocol model was rerun with the first two changes: 10,000 seeds, 4.7 million steps and 7,658 recoveries from unequal epochs had no violation.

## Wrong guesses

- A shard's own first segment did not suffice to delete aborted log files. On a full disk, the first request failed the log, and later requests were refused before their parents were read. Parents are now read first.
- An erasure waited for ever after an unaligned checkpoint: the leader proposed an edit that the log refused, instead of the aligned checkpoint. 7 of the first 74 seeds found it.
- The inbox did not count admitted bytes, so its limit never applied. 1,500 random seeds passed regardless, and a unit test found it.
- Random runs find 14 of the 16 planted mistakes within 40 seeds. Early deletion of the log takes 20 s to show, and sources that run during the replay did not show in 68 seeds. Both have a scripted scenario.

## First measurement

The fraud job ran at 1,000 events/s for 30 s on 4 workers, one of which was paused for 0.5 s in each 2.5 s. All processes shared four cores of a machine with a load of 70 to 140 on 32 cores,
so only the ratios are meaningful. The runs alternated, and all output was verified. No run without pauses was made.

| Three runs each | `aligned` | `elastic` | Model with 6 workers and a pause of 0.3 s |
|---|---|---|---|
| Median partition's p99, ms | 887, 836, 787 | 529, 405, 425 | 420 and 187 |
| Worst partition's p99, ms | 919, 909, 904 | 960, 796, 811 | 555 and 538 |
| CPU seconds of all nodes | 82, 76, 78 | 78, 78, 73 | |

With the [stall buffers](stall-buffers.md), `elastic` then ran once per scenario on an idle machine with 32 cores: 8 workers, 6 storage nodes and 100,000 events/s for 60 s, with verified output and no new attempt.

| Scenario | Median partition's p50; p99, ms | Worst partition's p99, ms |
|---|---|---|
| Quiet | 109; 166 | 168 |
| One worker is paused for 0.5 s in each 2.5 s | 97; 141 | 618 |
| All workers and storage nodes lose 10 to 68% of their time, in stalls of 15 ms | 173; 312 | 432 |

In alternating runs there, the median partition's p99 (quiet; paused) was 151; 604, 148; 609 and 218; 691 ms on 0.3.0, and 160; 137, 147; 176 and 155; 136 ms with `elastic`.

## Checks so far

All ran with `elastic` forced, on four cores of an overloaded machine.

| Check | Result |
|---|---|
| Random simulation, 814 seeds with the inbox limit and 1,573 before it | No violation, with 2,847 recoveries from unaligned checkpoints |
| The model's 16 simplifications, planted in the production code | Each fails (`ElasticPlantedBugTest`). |
| `keylane chaos`, 300 s, 3 workers, seed 4101 | Passed. 2,863 of 8,142 checkpoints were partial. Its faults killed no worker. |
| A recorded history, 150 s, 15 attempts, with killed workers and wiped storage nodes | All output and four exports were right. **Two rules failed**, as below. |

Both are fixed [below](#what-the-default-needed):

- "At most 16 epochs are open in an outage." The run had 49, because the other workers lead by up to 2 s. A lead of 16 epochs would cover a pause of only 0.5 s.
- "The output of all offsets of an attempt is published before the next attempt's first checkpoint." 18 partition checks failed; the three that were read belong to a recovery epoch, which produces the output of the logged records.

## What the default needed

| Problem | Rejected | Chosen |
|---|---|---|
| 49 open epochs | A lead of 16 epochs | The limit applies to each worker: one that lags gets no trigger beyond its own commit plus 16, and catches up in steps of 16. The history declines that worker's open epochs, which are the most of any. |
| Output of old offsets after the first checkpoint | Listing lower offsets: output would then precede its checkpoint. Listing the replay under the old attempt. | The replay is part of the takeover. Its commits read no input and are unlisted, like an editor's, and cannot be pinned. The first checkpoint waits until their output is visible. This costs one commit and one publication per recovery. |
| An unbounded replay | Cursors per key group. Credit within one epoch, which deadlocks when a task needs a checkpoint. | The log is immutable, so a count of records per task's log is a position. The replay obeys grants and the admission token like a source. |
| An export after a crash | Replaying in memory: functions are not deterministic. An older aligned checkpoint: it contradicts published output. A worker process: an administrator has no worker's credentials. | The command runs a worker in its own process, with two messages that its role may send. It must have the last workers' code. A job that is idle for 1 s aligns its epochs, and needs none of this. |
| A logged record that fails the job, whose corrected version was refused | | The log requires only the graph's shape and record formats. |
| A lost partial checkpoint | Each shard's epoch in each report: 2 MB/s at full size | A node reports the sum of the leads of its highest directive, and the shards that floors have advanced beyond it. |
| The adaptive interval | | It follows the median worker, and a backlog counts only if half of the workers have one. |

A wrong guess: the replay first paused the tasks as a stop does. A paused task grants no credit, so it never ended. Only 7 of 200 seeds had a log above the initial window.
One of about 30,000 seeds starved a replay: storage refused to read outboxes while it had a write backlog, and each retry met the writes of an empty epoch. It now refuses only with a failed or stalled log.

While a logged record fails the job, no consistent state exists. An export or savepoint is then refused until the record is skipped or the job is corrected.

## Checks at `da12b065` and `a3cd22cf`

With `elastic` forced, on an overloaded machine:

| Check | Result |
|---|---|
| 30,000 new simulation seeds | No wrong result. One starved replay, as above. Several crashed workers: in the two that were traced, a warm-up took the read responses of its predecessor. Its client id is now masked. |
| Scripts for histories, power losses and backups | 28 of 29 pass. power-7 is incomplete, as with `aligned`. |
| `keylane chaos` with TLS, seed 1625134224 | Failed after 6 of 30 minutes: the rebuild of a wiped storage node did not end. |
| 24 of the 41 chaos cases, with 3 workers | `killed_worker`, `slow_key_backlog`, `large_values` and `rebooted_storage_node` missed their gaps, and the second also declined checkpoints. `export_during_restart` fails in both modes. `wiped_storage_node` had the same endless rebuild; it passed once after `e3f89e3f`, on a quieter machine. |

## Before `auto` may select it

1. Measure CPU time against `aligned` on an idle machine, and the leader with `CoordinatorBenchmark`. Each partial checkpoint repeats all offsets and cursors.
2. Run 50,000 new simulation seeds, `keylane chaos` for 30 minutes and with all cases, and recorded histories with power losses and backups.
3. Keep a slow key from stalling the job. If one appears at full speed on two workers, offsets and output stop for over 4 s, which `SlowKeyScenarioTest` does not permit. The cause is not determined.
4. Let `keylane state get` read a job whose replay fails.
