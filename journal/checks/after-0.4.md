# State of the fixes after 0.4.0

Models' independent tests of 0.4.0 left scripts for 139 bugs. Each has a fix. The README's known issues list the remainders of seven of them, and all other open bugs.
Remainders for which no fix exists are [assumptions](../../docs/reference/guarantees.md#assumptions): broadcast-11, broadcast-12, listed-3, listed-5, listed-13, listed-17, known-15 and rules-4.
A second model read each proof. It rejected three others, which became uploads-1 (fixed), uploads-3 and the rest of rolling-1.

## Further finds

| Tested code | Reports | Finds | Open |
|---|---|---|---|
| 0.4.0 | [core](core.md), [inputs](inputs.md), [operator](operator.md) | 23 | |
| The first fixes | [claims](claims.md), [watermarks](watermarks.md), [commits](commits.md), [buckets](buckets.md), [offsets](offsets.md) | 10 | |
| `9098e712` | [state](state.md), [rules](rules.md), [recovery](recovery.md) | 3 losses, 4 wrong answers, 5 stops or stalls, 1 other | Part of state-2; rules-4 is an assumption |
| The later fixes | [tables](tables.md), [uploads](uploads.md), [replay](replay.md), [ports](ports.md) | 2 losses, 3 wrong answers, 5 other | uploads-3, replay-2 |

Twelve of the last 23 came from earlier fixes. The authors of fixes found two more, which are fixed: assist-1, and an erasure that failed beside a schedule.

## Scripts

On `2a5d76f7`, one run each: 172 of the 173 scripts for the bugs of 0.4.0 pass, and 150 of the 152 for earlier bugs. **[api-6](../bugs/api-6-regression.md) fails again**, and listed-8 and power-7 are incomplete.
The 22 controls of leaks and security pass there; other controls ran only on the builds of their fixes. Limits of that evidence:

- listed-8's script missed its moment, so only a simulation shows the fix. The script of savepoints-7 no longer interrupts its savepoint; `BucketRaceTest` forces that race.
- endpoints-12's script passed without a failing writer, so it did not exercise the fix. Variants with a lower quota did.
- The controls of operator-3 and endpoints-12's quota case did not run.

## Not done

- **No independent tester has tried the last fixes:** those of the store's space (space-1, storage-5, known4-20, repair-3), bursts (broadcast-7, trace-2, known-43, record-2), reopened destinations and restarted workers (endpoints-7, -9, -12, known4-18, sinks-4, topics-1),
  listed-8, gateway-15, commits-2, the second fixes of erasure-5 and -7, and the fixes that the last four testers made. Each report names the fixes that it only read, among them state-1, state-2 and most of those of erasures.
- Start with the riskiest: a task thread now blocks while another holds a larger window; a repair may delete an outdated replica's runs before its copy; and a source wrapper that drops offset ranges omits a forgotten partition of a bounded topic silently.
- Changed tests without a second reader: `BucketUpdateTest.verifyOnlySavepoint`, `REPLAYED` in two lookup checkers, `UnpublishedEpochTest`, the moved refusal in `StoredPositionTest`, and the tests of recovery-6 to -10.
- `PermissionsTest` and `CoordinatorRoleTest` each failed once at a load average above 100, and their causes are unknown. Several checkouts shared Kafka's test ports then.
- No long check has run: 30 minutes of chaos, 50,000 seeds, the power-loss soak, an hour of load, and the Kafka faults.
- No attempt yet: dashboard-5 to -12, known-33, the weakened checks flow-4, known4-32, -33 and -35, and the verdicts on weakened promises. known4-15 was only analysed.

## Costs to reconsider

The [main job](../costs-after-0.4.md) shows none at `2a5d76f7`. Measured once each, on a shared machine:

- A pattern with an exclusion took 40 s instead of 12 s, and a join 77 s instead of 61 s.

Not measured:

- For an S3 increment and each round of a schedule, the storage nodes read all the runs that it relies on.
- A new job on a topic with a custom partitioner reads on one task for at least 5.5 minutes, unless it declares its former partition counts.
- After a majority of the coordinators restarts, a dead storage node delays the job by 30 s.
- Without a leader, lookups get 503 for moving shards, and often for expiring entries.
- An erasure exits with 1 while a savepoint from the time of a backfill exists.
