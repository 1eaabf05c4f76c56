# Commands beside lost logs, and other late fixes

A model that wrote none of these fixes tested commit 491b77c2 on four shared cores, and then that commit with its own fixes. Each run was made once, unless a count is given.

## Finds

| Find | Class | Runs |
|---|---|---|
| [logs-1](../bugs/logs-1-command-selects-restored-job.md), fixed | Wrong answer | Failed twice; the fix and the control passed |
| [logs-2](../bugs/logs-2-wait-beside-lost-job.md), fixed | Hang, caused by 45ae6cef | Failed with and without a worker; the fix and the control passed |
| [logs-3](../bugs/logs-3-status-before-first-report.md), open | Other | Its first case ran only in simulation, its second on real processes too |

## Runs without a find

- 45ae6cef: `commands_during_restoration.py`. `savepoint list` works beside a job without a backup.
- An upgrade from 0.4.0 whose third storage node starts late: all 2,533 lookups gave 200. By the code, only data from before 0.3.0 gets a new history id; that was not run.
- The record's read quorum (589630ac): `late_nodes_lose_registration.py --case=survivor`, and `random_moves.py`, seed 7101, with two jobs, three losses of logs and 106,356 records.
- 5c9ca13a: the three cases of `large_records_under_shared_lock.py`. d4cfda46: `commands_during_storage_pause.py`. Its release counts per client, so it cannot end another's pin (read).
- 200 simulation seeds with lost log entries.

## Changed tests

- `PointReadBudgetTest` was weaker after 5c9ca13a: the test's own `join()` counted as a deadlock after 1 s. It passed without the rule that unblocks the permit's holder, and fails without it since a5d37efc. `OutputBufferTest` got the same change.
- `ShardMoveTest` (18997128) has the original fault again. It expects the moves only once a quorum has returned, which is the intended change, and forbids any before.
- `LookupScenarioTest` (649841c4) has the original seed and limit for hedging. The original partition still must fail the lookup, with the original message only if relayed notices are dropped.
- The new script of listed-8 has the finder's verdict. It failed on 0.4.0, and passed now. It covers a worker that no leader has seen, not one that only the former leader had registered.

## Untried leads

- A function that waits with a timeout for a pooled object, while a thread that a budget blocks holds that object: the detector ignores timed waits.
- After a loss of only the last entries, which had created a second job, a command without `--job` may select the first until the record is merged.
- `state erase` and stops beside one restored job. They use the same selection as `skip`.
