# The coordinators' cost per checkpoint

At 40 checkpoints a second, the cost in the coordinators must not follow tasks and shards. `CoordinatorBenchmark` ran three
real coordinators with 50 scripted workers, 500 tasks and partitions, 48 storage nodes and an interval of 25 ms. These are
single runs on a busy machine, and the changes were measured only together.

| | Before | After |
|---|---|---|
| CPU time of all three, per checkpoint | 26 ms | 16.5 ms |
| The same per second while the job is stopped, which is heartbeats | 464 ms | 306 ms |
| Raft entry | About 25 KB, computed | Under 4 KB (`ClusterStateTest`), plus the workers' streams |

The first figure overstates the gain: the scripted storage nodes then kept no backup, so the leader kept sending whole
ones, which was an eighth of its samples.

- **Entries.** Each position repeated its source and topic id. Consecutive partitions now share them, and offsets and
  watermarks are differences from their neighbors. Differences from the previous checkpoint would be smaller, but an entry
  could then not be decoded alone.
- **History.** It held 500,000 small objects, which each young collection copied and each snapshot encoded on the main
  loop. It now holds one array per checkpoint.
- **Heartbeats.** Nearly half of the cost did not depend on checkpoints. Followers now get a third of the reports.
- **One command at a time stays.** The commit phase took 6 to 8 ms on separate machines, and a commit covers all epochs that
  are ready, so pipelining would gain nothing above that interval.

What remains per checkpoint is two directives and one report per worker, one directive per storage node, and array passes
over partitions and key groups.

## 1,000 tasks on 100 workers

With 48 storage nodes and an interval of 100 ms, `ControlTrafficScenarioTest` with `-Dworkers=100` counts 701 messages per checkpoint to and from the leader, without
Raft's: 295 directives to workers, 200 reports from them, 60 other reports, 94 directives to storage nodes, 48 reports from them, and 5 others. None is sent per task.

`CoordinatorBenchmark` at that size, with 1,000 partitions, used 50 ms of CPU time per checkpoint over all three coordinators, on a busy machine. A stopped job used nearly as much, so
heartbeats dominate. The profile was flat, with socket reads and writes on top, except at the start of an attempt: each report that crossed an assignment made the leader encode it
again, which took 430 ms against 70 ms for the broadcasts. An assignment is now repeated only after 400 ms.

On separate machines, with 980 real tasks at 1 million events/s, the three coordinators used 0.90 cores.
