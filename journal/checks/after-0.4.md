# State of the fixes after 0.4.0

Models' independent tests of 0.4.0 left scripts for 139 bugs. 105 have a fix, 18 of them with a remainder, and 34 are open. The README's known issues list all that remains.
Further tests found 23 more bugs in 0.4.0 ([core](core.md), [inputs](inputs.md), [operator](operator.md)), and 10 in and beside the fixes ([claims](claims.md), [watermarks](watermarks.md), [commits](commits.md), [buckets](buckets.md), [offsets](offsets.md)).
Four of those were regressions: commits-1, watermarks-1 and watermarks-2 are fixed, and `savepoint delete` in a full bucket is open (operator-6).

## Scripts on `29d0cdd7`

One run each, on a busy machine. The controls, and the scripts of the other fixed bugs, ran only on the builds of their own fixes.

| Scripts | Result |
|---|---|
| Lost state, input, output and backups | 36 of 36 pass. Those of savepoints-7 and erasure-12 may miss their race, which unit tests force. |
| Wrong answers | 56 of 60 pass. elastic-1, elastic-3 and elastic-5 are open. So is cases-4, whose run was incomplete because the modules were not installed. |

## Not done

- No independent tester has tried to break the fixes of rolling state, broadcast state, mirrors, statistics and distinct counts, nor the testers' own fixes. Each report above names the fixes that were only read.
- The remainders of partly fixed bugs have had no attempt of their own, unless their entry describes one.
- 17 lines of the known issues have no test. `ScriptedKnownIssueIT` is off in CI and has not run; most of its scripts were copied and reformatted, and have not run from this directory.
- Changed tests without a second reader: a case of features-14 that required the wrong refusal.
- No long check has run: 30 minutes of chaos, 50,000 seeds, the power-loss soak, an hour of load, and the Kafka faults. `variants` did not run on the changed readers.
- A recorded history of elastic checkpoints raised 585 flags for lookups. The 12 that were examined fit elastic-9 and known4-16.

## Costs to reconsider

The [main job](../costs-after-0.4.md) shows none. These are not measured:

- An S3 increment and each round of a schedule read all the runs that they rely on, on one machine. That does not fit 30 TB of state.
- A new job on a topic with a custom partitioner reads on one task for at least 5.5 minutes, unless it declares its former partition counts.
- If the coordinators fail during a checkpoint, lookups of rolling state get 503 until a leader returns.
