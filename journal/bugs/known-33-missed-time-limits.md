# known-33, known-34: documented time limits are missed

**Found by** a model's fault runs. No limit was relaxed. [The savepoint's gap](known-41-savepoint-gap.md) has its own entry.

The runs below had three workers and 2,000 payments/s on four cores, with right results. Those cores were often saturated: the p99 before a case was 0.2 to 0.8 s. A patched build logged each Kafka request and back-off of the output threads.

## `slow_key_backlog`: a threshold let a queue of 6 s pass

**How it showed.** The longest gap, 4.2 s, came directly after the handover and not at the start of the backlog. The new attempt admitted 69 records of the slow key's partition in one epoch, about 20 of them slow.
The first guess was that a key is not measured during its first call, but it is.

**Cause.** Such a burst is rolled back if its queue would take over 4 s. The detector decided after seven calls, counted only the remaining ones, and included the running record in their rate.
With calls of 200 ms, 29 records or 5.8 s were not rolled back. That fits the 5.2 s of an earlier run.

**Fix.** If the queue is within one epoch, the detector uses its greatest length during the measurement, and the rate of the finished records.

**Failed attempt.** Without the condition on the epoch, a slow chained operator was rolled back although its checkpoints took under 4 s. `BackpressureScenarioTest` showed that.

**Test.** `SlowKeyScenarioTest.limitsCheckpointDelayOfBurstNearRollbackThreshold` failed for 23, 26 and 29 records.

**Cost.** A burst of 4 to 6 s now costs [a rollback](known-16-rollback-of-a-burst.md) instead of that gap, so the case can then miss its requirement of no declined checkpoint.

**Still open.** After the fix, a run at 1,000 payments/s had a gap of 5,041 ms of another kind. No checkpoint took over 1.5 s there. When the worker returned, without a warm-up at that rate, two partitions were first read
1.8 to 3.3 s after the start of the attempt, and their checkpoint then waited 1.3 s for the slow key. That the reader was late because its JVM was cold is a guess.

## No defect found

| Case | Measured | Where the time went |
|---|---|---|
| `killed_worker`, as the first case | 975, 1,317 and 1,333 ms, the last beside other load; limit 1,000 | The new attempt starts 0.1 s after the kill. The takeover took 0.7 to 1.1 s: about 20 sequential Kafka requests of up to 0.2 s each, without a back-off or a timeout. Later takeovers took from 0.2 s. |
| `zone_cut` | Failover plus 0.8 s | Met. The missed run was on many machines, and was not repeated. |
| Paused brokers, in both modes and with both settings | Failover plus 0.7 to 0.8 s | Met |
| Deposed brokers | 0.4 to 1.7 s in four runs; **2,246 ms** in transactions | The brokers took 0.3 to 0.7 s per request, also before the failover. The longest back-off was 0.2 s. |
| `moves_under_load` | **p99 1,179 ms**, 535 before | No checkpoint took over 211 ms during the moves, so the delay arose in reading from Kafka or writing to it. |

The three brokers, the load and the checks share one session, and each node has its own. On saturated cores, Linux's autogrouping thus gives all brokers together the share of one node. That this explains the slow requests is a guess.

## On 8 cores of their own

One run each at `b6697193`, with three workers and 2,000 payments/s, while other cores of the machine were busy. All results were right.

| Case | Measured | Limit |
|---|---|---|
| `killed_worker` | 667 ms | Met |
| `deposed_input_leader`, in transactions | 279 ms | Met |
| `starved_worker` | p99 195 ms | Met |
| `wiped_storage_node` | 162 ms | Met |
| `rebooted_storage_node`, `moves_beside_full_disk`, `kills_during_shard_move`, `kills_during_savepoint` | | Met |
| `--measure-gaps`, 12 faults | At most 2,227 ms, for a paused worker | Met |
| `moves_under_load` | p99 295 ms | **Missed**, 250 |
| `slow_key_backlog` | Gap 1,792 ms, 8 declined checkpoints | **Missed**, none |

So four of the misses were a lack of cores. In `slow_key_backlog`, 5.1 s of calls were admitted at the start of the burst, and [rolled back](known-16-rollback-of-a-burst.md).
From the code, the cheap records of other partitions can raise the limit before the slow key's partition is first read; that was not traced. Slower growth would not help, since they number thousands.

**Open.** The p99 of `moves_under_load` depends on real CPU time, so it has no deterministic test. The rollback has that of known-16.

## After 0.4.0

[The runs](../checks/long-checks-chaos.md) recorded the cores' utilization and the time of an fsync in each second.

**The takeover.** A proxy that delays each request by 100 ms showed what one consists of: 16 requests in turn, with no back-off or timeout between them, or 1.8 s.
Two set up the connection, two fence the former writer, four read the progress record, four look up the output partitions and confirm the topic, and four store the start marker.
So `killed_worker` needs responses within about 50 ms. Each lookup is enclosed by two checks of the leader epoch, which keep a deposed broker's answer out, and each step needs the result of the previous one.

**Failed attempt.** A prototype looked up the output partitions in the same requests as the progress partition. With 100 ms per request and an open connection, in three alternating runs each:

| Takeover | Requests in turn | Duration |
|---|---|---|
| Unchanged | 14 | 1,430 and 1,434 ms; 1,637 ms with a new connection |
| One lookup | 11 | 1,126 to 1,128 ms |
| Also without the confirmation of the topic's id, which is not safe | 10 | 1,025 to 1,031 ms |

With one lookup, `RepeatedTakeoverTest` and `SequenceSinkTest` passed; `RecreatedOutputTest` was not run to its end. It was not kept. It misses the limit even before the 0.1 s until the new attempt starts,
and the audit of a transaction could then see an output partition from before the progress partition's marker, which changes the code that prevents duplicates.

**The brokers lack CPU time first.** The guess about autogrouping is now measured. With three runs in one session, the threads of one run's brokers ran for 0.3 to 0.5 s per second, and waited for a core for 19 to 27 s in total.
Its workers, with a session each, ran as long and waited 0.6 to 4.4 s. The brokers were not given sessions of their own, because that would make the cases easier.

**Test.** `ConnectionTest.failsToTakeOverStreamWithinOneSecondWhileResponsesTake100Millis`. The simulation has no Kafka requests, and cannot show it.
