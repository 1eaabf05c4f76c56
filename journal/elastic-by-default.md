# What elastic checkpoints needed to be the default

This continues [elastic-checkpoints.md](elastic-checkpoints.md) and [elastic-on-separate-machines.md](elastic-on-separate-machines.md).

## Stalls that spread to all partitions

**Problem.** At 50 workers, 15 to 40 workers lost their exchange credit in waves, while the median worker used 0.6 cores.

**Evidence.** The interval should have been 30 ms, but the job made an epoch every 43 ms. The barrier phase took 2.5 s, and three machines that lost half of their CPU time accounted for 89% of it.
Drain, staging and commit took 0.57 s without the messages to and from the leader, and 16 epochs in that time are one per 36 ms.

**Cause.** A worker may have 16 open epochs, so it commits at most 16 per round trip. The adaptive interval follows the median worker. Any worker whose round trip exceeded
16 intervals therefore fell behind without end, until the limit of the lead stopped all triggers. They resume when the oldest open trigger is young enough, but those triggers age
faster than that worker commits them. So all workers waited until it had closed its whole lag. Without commits, no receiver admits records, and the senders' credit ends.

| Option | Verdict |
|---|---|
| More open epochs for a worker that progresses | Not built. It breaks the limit that the history promises, and each empty epoch costs the slowest machine a segment per shard. |
| Merging a late worker's epochs | Not built. Storage needs a parent chain without gaps. |
| Lengthening the interval once 8 epochs are open | It lowered the commit rate during short pauses, and `publishesOutputWhileOtherWorkerIsPaused` failed. |
| Lengthening it by an eighth per withheld trigger, up to 100 ms | Chosen |

`SlowMachinesScenarioTest` delays one worker's directives by 750 ms, at an interval of 30 ms. One seed:

| The median partition's uncommitted input, ms | Mean | Maximum |
|---|---|---|
| Before; 6 workers, 15 s | 539 | 2,876 |
| From 8 open epochs; likewise | 42 | 92 |
| Chosen; 4 workers, 10 s | 42 | 104 |

A round trip above 1.6 s still reaches the limit of the lead.

**Wrong guesses.**

- That a lagging worker's own sources displace the records of other workers. With one worker at 160% of its CPU time, only its own partition lagged. That is now a test.
- That the hot partition needs the fastest machine. Its worker lost under 0.5 cores in most of the run. It read 180,000 events/s in its best 30 s, and 67,000 to 104,000 with half of its thread time unused
  in others, probably during the waves. Stolen time also moved between machines within two minutes, so a placement by speed would soon be outdated.
- That publication grows with the workers. Its 1.3 s is the maximum over 50 workers, and four of them accounted for two thirds of it.

## A slow key at full speed

**Problem.** A sender commits a whole window of records before the receiver has measured one. A rollback cannot remove them from the log. In `SlowKeyScenarioTest`, their replay held all input for about 80 s.

| Option | Verdict |
|---|---|
| Starting each partition when its own log is replayed | Not built. A checkpoint would precede the output of an earlier attempt's offsets, which the history excludes. |
| Aligning an epoch in which a key becomes frequent | Not built. The receiver may have closed that epoch already, and large values need no frequent key. |
| Aligning epochs while half of the workers have a backlog | Not built. The others would lose their latency. |
| With `auto`, aligning them while no worker is caught up and checkpoints take under 1 s | Chosen. Windows are full only then, and no latency needs protection. The second condition keeps a slow worker from setting the pace of a catch-up. |

All 15 cases pass. **Not solved:** if a key turns slow while a worker is caught up, about two commits' worth of its records are logged. Their replay publishes output, but holds all sources.

## A logged record that fails

No state then matches any offsets. But a stop, a key query and an erasure do not need that, only one epoch on all shards.
So after a record has failed it, a replay first commits an empty step. Doing so in each recovery would have added a commit to each gap.
After three failures, the leader permits those commands at that step, and keeps the log.
At first, one failure sufficed. In 4 of 3,000 seeds, a transient error then made a stop end at a checkpoint that could not be saved.

Exports and savepoints stay refused. They would have to contain the log, in a format that erasure, encryption and restore all support.

## The gap of a move

`slow-machines` with both defaults on 32 idle cores: three alternating runs of 40 s, with sampled verification.

| | `quiet` | `lost-worker` | Ratio; target 2 |
|---|---|---|---|
| The median partition's p99, ms | 184, 178, 177 | 276, 320, 253 | |
| Its longest latency, ms | 223, 206, 215 | 564, 590, 446 | 2.53, 2.87, 2.07 |
| The longest gap of any partition, ms | 195, 162, 158 | 1,854, 1,918, 1,825 | |

The workers had the assignment 31 to 49 ms after the failure was detected. The move back to the returning worker also raised the longest latency, to between 358 and 450 ms.
In the simulation, the first commit follows a move after 13 ms, so the protocol does not explain the rest. Three worker processes without Kafka, at 1,000 records/s on four cores,
had 180 ms between the commits around the first move and 65 ms around the second, in one run. **The cause is not determined.**

Wrong guess: that reads which storage fences before the assignment arrives wait for their retry timeout. With that delay at 30 ms, repeating them at once changed nothing in the simulation, and was not kept.

## The checks before a change of the default

| Check, with `elastic` forced and local recovery, on `4cae9c2a` ([not on main](README.md#commits-that-are-not-on-main)) | Result |
|---|---|
| 25,000 of the required 50,000 new seeds (2000000 to 2024999) | 11 failed. Nine left the job stopped before its replay had ended, which `5dacb870` fixes. Two showed [a session that fires twice](bugs/simulation-session-fires-twice.md), in any mode. All 11 are now tests. |
| `keylane chaos --tls` for 30 minutes, seed 729783213 | Passed |
| Its cases, and the scripts of `repro/history`, `power` and `backup` | Not run |
| [Independent histories](release-check-0.4.md) | No violation |

The checks are incomplete, and the seeds precede both fixes, so the default stays `aligned`. To change it, set `checkpoint.mode=auto` and `worker.local-recovery=true`.

## Not built

- Dividing a lost worker's tasks among several survivors. Each part would need its own epochs, cursors and output stream.
- Moves for an added or leaving worker. They would leave the load uneven, which only that division corrects.

## Negative read latencies

A full read request leaves before the flush that sets its batch's start time, so its response can arrive before that time. The latency now counts as 0.
