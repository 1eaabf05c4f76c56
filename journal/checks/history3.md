# Shard moves beside commands and lost coordinator logs (`91e2fa91`)

A model's independent test, on four cores of an overloaded machine, so no time limit was judged. No run lost data, repeated output or kept erased bytes. Both finds need the loss of the coordinators' logs, and are fixed:

- [history3-1](../bugs/history3-1-lookup-during-restoration.md), wrong answer: a lookup fails with `job_replaced`.
- [history3-2](../bugs/history3-2-commands-during-restoration.md), wrong answer: commands describe an empty cluster.

## Runs

`random_faults.py` and `random_temporal.py` check the promises that [core.md](core.md) lists. Their new fault `move_shards` adds or decommissions a storage node in each episode.

| Script, seed | Cluster and job | Episodes | Records | Result |
|---|---|---|---|---|
| `random_temporal.py` 3101 | Chain of depth 5; a planned addition, a rescale after a crash, a backfill, a restore and an import | 12 | 60,020 | Exact |
| `random_temporal.py` 3102 | That chain on 128 tasks, with moves; an upgrade, a planned addition and a restore | 5 | 41,430 | Exact |
| `random_faults.py` 3201 | Chained, with moves; 6 losses of logs | 12 | 82,707 | history3-1; otherwise exact |
| `random_faults.py` 3202, with the fixes | Elastic, local recovery, moves; 6 losses of logs | 19 | 113,655 | Exact, after a change of the checker |
| `random_faults.py` 3203, with the fixes | Chained, three brokers with faults, transactions, moves; 7 losses of logs | 23 | 103,281 | No violation |
| `random_faults.py` 3204, `46f56f91` | Like 3202; 4 losses of logs, and no new attempt | 6 | 61,021 | No violation, with the original checker |

Seed 3202 had 183 flagged lookups, because the checker ignored the response's `applied_offsets`. With them, all 5,618 looked-up keys matched.
Since `2a99dea1`, the recorder's lookups have none, so that change was reverted.

`random_moves.py` checks B1, B3, B4, C4, C8, BK6, BK19, BK22 and ER3. Each episode has a move, a command per job, and one or two faults. Its control did not run, and no mutation has shown that its checker can fail.
It did find the bytes of 242 keys before their erasure.

| Seed | Cluster | Episodes | Commands that succeeded | Records | Result |
|---|---|---|---|---|---|
| 1 | One job; a draft that erased only idle keys | 10 | 5 decommissionings, 5 erasures, 2 savepoints, a restore, an upgrade, 2 exports | 146,864 | Exact |
| 2 | Two jobs | 5 | 2 decommissionings, 3 erasures, 2 savepoints, 3 restores, 4 exports | 137,974 | Exact |
| 3 | Elastic, local recovery | 15 | 8 decommissionings, 2 erasures, 4 savepoints, 5 restores, an upgrade, 2 exports | 54,828 | Exact |

Four more erasures of seed 3 exited with 1 for keys that earlier ones had deleted, so their bytes were not searched. The script now searches in that case.

## Only read

Placement and joint moves, the holders of backups, purges, pins, the erasure's search, orderings, joins and patterns.

## Leads, not run

- (read) While only one of two jobs is restored, a command without `--job` selects that one instead of being refused.
- (read) After an upgrade from 0.4.0, the history id changes when the third storage node reports, which could give open lookups one 409.
- Lookups with `accepts_applied_offsets` on the current code; a slow export while all three replicas of a shard move; `cluster restart` beside moves.
- Five coordinators with moves, power losses of coordinators, and lost logs beside hundreds of tasks.
