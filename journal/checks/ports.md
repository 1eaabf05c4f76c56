# Lookups, ports, logs, broadcast state and backups after their fixes

By a model that wrote none of the tested fixes. All runs used separate processes. The machine was overloaded, so no time limit was judged.

| Id | Symptom | In 0.4.0 | State |
|---|---|---|---|
| [ports-1](../bugs/ports-1-garbled-usage-errors.md) | The argument mask garbles usage errors, and overflows the stack on a long one. | No | Fixed |
| [ports-2](../bugs/ports-2-stop-kills-closing-worker.md) | `cluster stop` kills a worker within a `close` of over 5 s. | Yes | Fixed |
| [rolling-1](../bugs/rolling-1-export-before-window-filled.md) | From the review: one of its two cases has a fix. | Yes | Open again |

## What held

- 67,885 looked-up keys equal the input, in two runs: a restore, an upgrade, kills and pauses; and 3 added and 2 decommissioned storage nodes while all coordinators were paused repeatedly.
- A used and an idle gateway stay ready and right without coordinators and workers, also with a dead or restarted storage node. After a cold start without one, the job waits and then resumes.
- 1,000 expired values of 60 KB gave 200. Four of eight lookups of 12 to 60 MB met the timeout of 1 s instead, so the 422 was not seen on a cluster.
- 180 combinations of certificate role, node, route and token have the documented status. With 1,200 idle connections to each port of two nodes, a worker rejoins, and commands work.
- A worker that starts in an OAuth outage of over a minute waits and joins, and the other one continues.
- 5,200 broadcast reads under reassignments, additions and restarts gave the right value (1,214) or a refusal. Reads resume after a killed and a paused broker, and after a start without one.

The journal entries of the assumptions and of the changed tests have the verdicts of their review.

## Not tried

Partitions during moves, lookups with elastic checkpoints, rotation, lost coordinator logs, five coordinators, Kerberos, follower fetching during a broadcast load, and data of 0.4.0.
broadcast-17 and rules-3 were only read. A lead, also only read: over 48 MiB of expired values in one lookup can exceed a small gateway's memory budget, and then always give 429.
