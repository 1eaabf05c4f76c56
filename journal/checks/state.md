# Check of the core and of rolling state

By a model that wrote none of it, on real processes and an overloaded machine, with aligned checkpoints.

| Id | Class, promise | Symptom | In 0.4.0 | State |
|---|---|---|---|---|
| [state-1](../bugs/state-1-late-backup.md) | Loss; CO3, R7 | The logs are lost, and the node outside shard 0 that alone has synced a commit starts 12 s late. The job fails for good. | No; that was listed-11 (read) | Fixed |
| [state-2](../bugs/state-1-late-backup.md) | Loss; CO3, R7 | The same with a replica of shard 0, if a surviving log lacks only that commit | Yes | Fixed, except beyond 30 s or after a change of leader |
| [state-3](../bugs/state-3-chained-job-with-few-partitions.md) | Other; B8, P5 | A chained job with many more tasks than partitions reads a few records per checkpoint, for minutes. | Yes | Fixed |

Each showed twice, and its control passed. `coordinator/late_backup_loses_commit.py` and `core/chained_job_with_many_tasks.py` pass with the fixes.

## What held

`random_faults.py` checks output, checkpoints, exports and lookups, as [core.md](core.md) describes. No completed run had a violation.

| Seed | Cluster and job | Faults | Episodes | Records |
|---|---|---|---|---|
| 201 | Five coordinators, chained | Up to four coordinators at once: kills, pauses, partitions, old and empty disks | 18 | 110,529 |
| 203 | Five coordinators, four storage nodes, chained | Those on all roles, and 9 losses of two to five logs | 15 | 84,005 |
| 204 | Transactions, bursts, four or five storage nodes | Those on all roles, latency, pauses of the broker and gateway, restarts with other tasks | 15 | 108,981 |
| 202 | 210 tasks, chained, with the fixes | The default faults. Without the fixes, it found state-3. | 11 | 89,006 |

First runs of seeds 203 and 204 ended early on errors of the script.

`random_rolling.py` compares each complete result and lookup with a model of all input: count, sum, minimum, maximum, mean, variance, distinct count and top item.
Seeds 1 to 4 had 125,963 records, 153,093 complete results and 584 complete looked-up values, and no difference. Seed 2 began on 0.4.0.
They ran 21 upgrades, 9 rollbacks, 7 imports, 8 restores, 13 wrong and 6 lowered watermarks, and 6 kills. Upgrades, imports and restores add, remove and redeclare states,
change windows and sources, and start or drop backfills. Two upgrades to a shorter TTL and one import without an operator were refused.

The script does not require that a value becomes complete. Most results of seeds 3 and 4 were incomplete, after watermarks that were 50 hours ahead.

## Leads, not run

- A rolling state of 0.4.0 with a wrong watermark that is lowered only after the upgrade: no read times cover its later records.
- A backfill's history whose times lie between the ranges that the live source has read, followed by a lowered watermark.
- The variance of integers above 2^53 that differ by little, and the mean of doubles whose sum overflows.
- A chained job with few partitions on tens of workers, or with one busy and many idle partitions.
- Power losses of coordinators, several brokers, TLS with five coordinators, and backfills from files.
