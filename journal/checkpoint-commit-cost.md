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
