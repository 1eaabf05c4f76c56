# The check of release 0.4.0

A model that wrote none of the checked code recorded what clients sent and received, on real processes, and compared that with sequential models.
Two or three clusters shared 4 cores of an overloaded machine, so no time limit was judged, and the rates were at most 3,000 records per second.

## Method

The job of the [earlier check](lookup-and-elastic-histories.md) runs random operations on 11 states and both kinds of timers. This check added a rolling file sink beside Kafka, rolling state,
backfills, broadcast reads, and batched calls that answer out of order. Each episode runs one command, or a sequence of commands, beside up to three faults:
SIGKILL, SIGTERM, pauses, throttling, one-way and two-way partitions, empty and old disks, crashes of a role or of all nodes, and a paused or killed broker. A gateway answers lookups throughout.

The checker of lookups reported three planted errors: a missing entry, a wrong sequence number, and an answer before its commit.
The first try at the last one fell into a period in which the job was stopped, where the earlier time was legal.

## Promises

P1 to P5 are those of the brief. The others are what the manual has promised since 0.3.0.

| | Promise | Compared with |
|---|---|---|
| P1, P4 | Source order, exactly once; timers after their records | A replay of each key, including the result of every read |
| P2 | A completed checkpoint equals its offsets, and never changes | Exports of the job and of savepoints; the polled history |
| P3 | Output follows its checkpoint | Arrival and append times |
| P5 | The job resumes by itself | 120 s after each episode |
| E1 | P1 to P5 hold with elastic checkpoints, and when one worker's tasks move | The same |
| E2 | Without a worker, a command replays the logged records; a failing one blocks no erasure | Commands after a crash of all workers, and behind a failing record |
| L1 | A lookup equals the checkpoint that it names | The replay, and that checkpoint's offsets. Expiry is only bounded. |
| L2 | It respects `min_checkpoint` and `gateway.max-staleness` | Earlier lookups |
| S1 | An empty or old replica is repaired before it answers | P1, P2 and L1 with 1 MiB of retained log, which forces copies of runs |
| B1 | An encrypted increment, in a directory or on S3, is one checkpoint, also after a killed command or the deletion of its base | Its export |
| B2 | After `--stop`, a restore or import continues the output exactly once | One replay across the job instances |
| X1 | An erasure removes a key from the job, lookups and savepoints, and changes no other key | The replay, with the key's state reset once |
| D1 | Each destination gets each record once, in its key's order, also after it has failed | The files against the topic |
| K1 | A planned addition of partitions keeps each key's order | The order of sending |
| U1 | `cluster upgrade`, its rollback and `cluster restart` keep P1 to P4 | The replay |
| R1 | A complete rolling value has exactly the records of its window | A list of the key's records |
| R2 | So has a backfilled one, also across a restore, an import or added partitions | The same, from offset 0 |
| C1 | A broadcast read depends only on its time and the topic | The topic's append times |
| C2 | Batched calls keep each key's output order, match each response to its request, and precede the watermark | The requests, also behind a second `keyBy` |
| V1 | Data of each earlier release opens whole, and its job runs | One replay across both releases |

## Finds

No run lost data or gave a wrong answer.

| Find | Outcome |
|---|---|
| `savepoint create --stop` timed out after all workers had crashed at an unaligned checkpoint, against E2. The stop waited for a replay that only the later pin would have started. | Fixed: the command replays first. Only run 41012 tests this. |
| A job's second backfill was refused as a renamed source, after the upgrade had stopped the job | Fixed in `b462ab52`; run 41011 has three in a row |
| `cluster start-node` failed for the nodes that an export had started | [Fixed](bugs/commands-4-start-of-retained-node.md) |
| An export of 0.2.0 names no job instance, so an import into another cluster with the same output topics needs `--repeat-output` | Nothing is repeated if the job was stopped first. |
| After a crash at an *aligned* checkpoint with unpublished output, an erasure waits for a worker | As in 0.3.0. With `checkpoint.mode=auto`, the operator cannot tell beforehand which kind it was. |
| The counts of dead letters in `status` start again at the upgrade from 0.1.0 | That release did not store them. |

Three random draws had changed what the existing simulation seeds do: map ranges, the search rounds of an erasure, and the replay by a tool. Those seeds draw as before again, and
`RandomRun.runExtendedSeed`, the seeds of local recovery and one test of `TaskPropertyTest` have the new operations.

Wrong guess: that a rule which a slow follower has not replicated yet would activate unseen. The worker asks the leader for its log end, not for the high watermark.

## Runs

"Elastic" and "auto" include `worker.local-recovery`. Lookups count keys. `5c7d1b31` and `4cae9c2a` are [not on main](README.md#commits-that-are-not-on-main).

| Seed | Code | Mode | Beside the faults | Records | Lookups | Exports | Attempts | Result |
|---|---|---|---|---|---|---|---|---|
| 41001 | `4775c410` | elastic | Exports | 255,690 | 0 | 9 | 32 | Correct |
| 41002 | `4775c410` | elastic | Restart, S3 restore, added partition, upgrade | 141,226 | 7,586 | 2 | 13 | Correct (a) |
| 41003 | `4775c410` | elastic | Erasures, S3 increments and restores, bursts | 215,249 | 16,691 | 5 | 25 | Correct |
| 41004 | `135e8835` | elastic | Broadcast state, calls, erasures, rescaling | 110,919 | 8,239 | 4 | 26 | Correct |
| 41005 | `135e8835` | aligned, chained | Broadcast state, calls, restores, added partitions | 60,927 | 8,597 | 3 | 18 | Correct |
| 41006 | `1e14f736` | elastic | Backfills, restore, import, rolled-back upgrades | 61,939 | 11,596 | 2 | 19 | Correct |
| 41007 | `120a9788` | auto | Killed S3 commands, import, transactions, idle timeout | 131,147 | 10,062 | 2 | 8 | Correct |
| 41008 | `120a9788` | auto | Single worker faults, bursts, erasures; 28 moves of tasks | 314,195 | 9,534 | 4 | 28 | Correct (b) |
| 41009 | `120a9788` | auto | Commands without workers, failing records, a failing destination | 206,471 | 27,173 | 3 | 24 | Correct (c) |
| 41010 | `120a9788` | auto | S3 savepoints, erasures and restores during repairs at 2 MiB/s | 150,896 | 16,476 | 4 | 9 | Correct |
| 41011 | `b462ab52` | auto | Backfills with a restore, an import and an added partition | 165,646 | 15,980 | 1 | 39 | Correct |
| 41012 | `b462ab52` | elastic | With the fix: `--stop` and restore without workers | 12,896 | 2,835 | 1 | 6 | Correct |
| 41013 | `5c7d1b31` | auto | 1 MiB cache, bursts, killed broker, rescaling, added partition, backfill | 385,794 | 11,954 | 3 | 26 | Correct |
| 41014 | `5c7d1b31` | aligned, chained | 1 MiB cache, bursts, calls, changes of the publishing mode, savepoints | 222,692 | 11,107 | 8 | 15 | Correct |
| 41015 | `5c7d1b31` | auto | 8 erasures with repairs and restores. The key's bytes were in the nodes' files before each, and in none afterwards. | 97,108 | 14,862 | 3 | 27 | Correct |
| 41016 | `a0e418f4` | auto | Four losses of all coordinator logs, one during a backfill; an unplanned partition | 150,922 | 11,170 | 3 | 24 | Correct |
| 41017 | `a0e418f4` | default | Backfills, S3 savepoint, killed restore, erasure, a failing destination | 217,304 | 14,229 | 3 | 19 | Correct |
| 41020 | `1c58aab0` | default | Release source: broadcast state, calls, backfills, S3 savepoints, erasure, restore, added partition | 159,983 | 14,332 | 4 | 23 | Correct |
| 41021 | `1c58aab0` | auto | Release source: broadcast state, calls, backfills, erasure, restore, an export without workers | 135,456 | 12,614 | 3 | 17 | Correct |

(a) The checker first failed on an export that lacked the added partition, and passed on the same record once it read that as offset 0.
(b) The checker expected no late record, and `status` counted 755: exactly the rolling values that were marked incomplete.
(c) Found the timeout of `savepoint create --stop`.

## Earlier releases

The job was compiled against each release, ran on it under load, and continued on this one, where a worker and a storage node were killed. The data directory was taken after SIGKILL of all nodes.
The savepoint and the export went into a new cluster, the latter with `--unchanged-job`.

| From | Data directory | Savepoint | Export |
|---|---|---|---|
| 0.1.0 (`9f84fc2`) | Correct, except those counts | Correct | Correct |
| 0.2.0 (`fe25251d`) | Correct | Correct | Correct, with `--repeat-output` |
| 0.3.0 (`621df609`) | Correct | Correct | Correct |

Each run had 38,000 to 82,000 records, on `4775c410` or `b462ab52`. Three first failed P3, because the recorder could not poll the earlier release's checkpoints; they were repeated with those from its `keylane checkpoints`.

The three runs of 0.3.0, and the data directory and savepoint of 0.1.0, were repeated on the release source, `1c58aab0`, and were correct. Three of them first showed an error of the check itself:

- Two reported a checkpoint as disappeared, because the checker read the earlier release's final list before the polled ones.
- The data directory of 0.1.0 showed 156 duplicates. That release publishes only in transactions, SIGKILL had left one open, and the recorder read `read_uncommitted`.
  The same topics had no duplicate under `read_committed`, which 0.1.0 requires, and passed the checker.

## Not covered

Windows, several brokers, TLS, power loss, regional recovery, a backfill from files, and a real S3 service: the server was Moto on loopback.

## The scripted checks

They ran side by side on one overloaded machine. `1c58aab0` has the release's product source.

| Check | Code | Result |
|---|---|---|
| `keylane chaos --tls`, 30 minutes, aligned | `3b9ffa4f` | Passed. [Elastic](elastic-by-default.md#the-checks-before-a-change-of-the-default) passed on `4cae9c2a`. |
| Six chaos cases, aligned: `export_during_restart`, `interrupted_upgrade`, `invalid_records`, and kills during a rescale, a savepoint and an upgrade | `1c58aab0` | Passed. The other cases were not run. |
| The three Kafka faults | `1c58aab0` | Passed, with gaps of 9.6 and 12.7 s |
| The power-loss soak: ext4, 150 s, 8 faults | `1c58aab0` | Passed |
| The scripts of earlier bugs, with the upgrade step for dead letters | `1c58aab0` | `power-7` was incomplete, because its planted divergence was not found. **`storage-5` failed:** a storage node did not recover in two starts, without an `OutOfMemoryError`. |
| One hour of sustained load; 50,000 seeds on the release's source | | Not run |
