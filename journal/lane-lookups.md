# Lookups while lanes commit by their quorum

**Problem.** A gateway accepts a result only with the leader's notice of its checkpoint, which has the expiry watermarks and the applied offsets. With [lanes](lanes.md), a replica applies about eight epochs per record,
so it is almost never at an announced one. Also, a lookup without options [aligned the job](bugs/known4-16-lookup-lacks-logged-records.md), which would remove all gains of lanes wherever a gateway has traffic.

## Decision 1: replicas apply only recorded epochs while a gateway subscribes

| Option | Verdict |
|---|---|
| Align all epochs, or commit them by Raft, while a gateway subscribes | Exact, and used until this landed. The main job always has lookups, so it would always wait for the leader. |
| The leader announces each lane's epochs | A result would wait for the worker's next report, up to 100 ms, instead of 7 ms at p99. |
| The gateway reads each lane's commit records from storage | Not built. It gives the newest results, without a leader. But a staleness bound then needs the tips of two replicas, which a paused lane never commits, so its busy keys would get 503. Each gateway would follow 1,500 records per second at full size (50 lanes, 30 epochs each). |
| Replicas keep the overwritten values | One more store read per write. |
| **Replicas defer the application, not the commit** | Chosen. Notices, staleness, expiry and the rule without a leader all stay as they are. |

`StageRequest.awaitsRecords` keeps a lane's commit unapplied until a directive covers it. A read floor would force it, so `ApplyLimit` also tells the tasks of a commit only once it is recorded.
Output, remote records and the epoch clock do not wait.

- **Age.** A result is as old as the last record. With lookups, lanes report every 2 ms per worker and storage node: each commit with five nodes, and every 196 ms with 98. The leader records as often, but at most every 40 ms.
- **Memory.** Tasks keep their writes for about two such intervals, instead of one epoch.
- **A silent leader** must not stop the output through full caches. If a task waits for memory and no record has come for 1 s, the lane lifts the limit until the next one. Its lookups get 503 meanwhile.
- **Without a leader,** a replica searches its staged segments for each key, on the main loop. Lanes stage for up to 20 s then, an estimated 36,000 entries per shard at full size. So it gives up beyond 128 KiB, and the key gets 503.

## Decision 2: a result names its lane's checkpoint

| Option | Verdict |
|---|---|
| Name the listed checkpoint, and state the applied offsets | A client that ignores them gets a wrong answer without noticing. That was a bug once. It stays available as `accepts_applied_offsets: true`. |
| **Name the lane's part of it, as `1-57.3@2`** | Chosen. No identifier has two meanings. `false` still aligns the job. |

`min_checkpoint` means all input of that checkpoint. For a checkpoint of the key's own lane, any later record has it, so the usual repeated read does not wait.
Otherwise the lane's cursors must have reached the checkpoint's epochs, which the gateway keeps for the last 1,024 records (`RecentCommits`).

## Tests

`LaneLookupScenarioTest` checks that only `LANE` epochs occur during lookups, and covers full caches with and without a leader. The simulation's reader now uses the default rule, and compares the offsets of each result with those of its minimum.

On real processes, `tests/repro/inputs/random_lookup_faults.py --elastic --seconds 170` ran once, with 11 faults and `ff081974`. All 38,782 results were exact, of which 29,370 named a lane's checkpoint; 131 of 8,930 requests got 503.

`benchmarks/run lookups/none --scale 0.001 --seconds 40` verified all elastic runs, without a failed lookup. But it had two cores for all nodes, on a busy machine, so its latencies say nothing: the lookups' p99 was 1.5 to 5.6 s, and 1.8 s when aligned.
The coordinators did 7,400 to 11,400 events per CPU-second in three elastic runs with lookups, 19,600 in one without, and 10,100 in one aligned run with them. That led to the limit of 40 ms, whose gain is within this noise (10,300 in one run).
Latency, age and the cost for the job's p99 remain to be measured.

The simulation's comparison failed in 5 of the first 40 seeds. After a decline, the history lists a record under the declined epoch, but notices still derived the identifier from the lowest committed one.
Different records thus had the same identifier, which also was not the listed one. Notices now carry the listed epoch, and a partial checkpoint gives no floor.
