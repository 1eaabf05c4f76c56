# Check of the fixes of repairs, commits and lookups

By a model that wrote none of them, on real processes and an overloaded machine. Each line is one run, unless it has a count.

| Tried | Result |
|---|---|
| Upgrade of 0.4.0 after an erasure, with a lagging replica and an unfinished erasure; once after a crash, once after a stop; then 7 storage faults | No wrong read, gap or differing replica |
| Restore of a savepoint of 0.4.0, then 8 storage faults and erasures | The same |
| 6 rounds of 2 or 3 full disks, with restarts of all coordinators, mostly with 2 or 3 lost logs | The same |
| Three disks that stay full through a restart of all coordinators and storage nodes | The nodes trim their logs, and the job resumes. |
| 101 sources, 1,000 checkpoints, three lost logs | [commits-1](../bugs/commits-1-backup-exceeds-log-entry.md), fixed |
| 6,966 lookups of a busy key under TLS, through a paused leader, an election without storage nodes, 5 losses of logs and a cold start | None older than 1 s |
| Pipelines of 500 to 5,000 requests, `HEAD`, a truncated body and half-closes, under TLS | [commits-2](../bugs/commits-2-tls-half-close.md), open |
| 44 exported keys of 10 types, and 23 incomplete or invalid ones | All found, and all refused |

Once, 4 of 11 lookups got 503 several seconds after the job had resumed from two lost logs. Three repetitions had none, and the cause is unknown.

**Changed tests.** `DiagnosisScenarioTest` is as strict: it has the same faults, times and node names, and still requires `STORAGE_QUORUM_LOST` after the kill. Its former `RUNNING` required commits without a backup.
It does not heal the partition; `CoordinatorLossScenarioTest` covers the resumption, and is stricter than before. The other changes adapt signatures and versions, or add cases.

**Only read:** repair-2, overload-1, overload-2, gateway-1, and the limits of gateway-5. The bytes that repair-4 saves were not measured.

**Leads, not tried**

- A commit that only a node outside shard 0 has synced, then two lost logs, and that node starts last. A restoration waits only for the replicas of shard 0.
- All disks are full of pinned runs. The directive that releases the pin waits for a backup that cannot be written.
- 10,000 unfinished TLS handshakes at a gateway, which the budget of head bytes does not count.
- `cluster start` of a job with a chain of 500 `union` calls timed out after 120 s, once. It was neither repeated nor run on 0.4.0.
