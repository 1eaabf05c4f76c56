# Defaults that could give a wrong result, lose data or leak it

A review of release 0.1.0 listed 21 such defaults. "Run" means that the case was tried through `keylane` on real processes for this table. The
other rows were compared with the documentation only; their own journal entries have the runs.

| Default of 0.1.0 | Now | Checked | What remains |
|---|---|---|---|
| No bound on event time; numeric `Instant` in seconds | A record dated 2100 is counted and moves no watermark; numeric times are refused | Run (the bound) | |
| JSON coerces types and accepts a repeated field | Refused, with file and line | Run | |
| A misspelled JSON field is null | Refused if an unknown field resembles the missing one | Run | A dissimilar name is ignored |
| Late records are dropped silently | Counted, and reported by `status` and `run` | Run | They are dropped without `withLateRecords` |
| Tombstones are skipped silently | Counted and reported | Run | |
| One broker passes the durability check | Registered brokers count, running or not | | A deliberate single broker passes |
| A truncated input topic may be missed | The leader epoch is checkpointed, and the job stops | | Kafka can still lose the input |
| Added partitions break key order and the watermark | The watermark waits, and partitions are read in step by timestamp | | It relies on the producers' clocks |
| A missing marker loses output | The outbox is kept until its records are visible | | One case stops the job |
| A lowered size limit blocks output | Limits are read every 10 s | | A stored record above it stops the job, with the remedy |
| A renamed state or operator starts empty | Refused until confirmed | Run | |
| An added field reads as 0 or null | Kept, since it is the purpose of schema evolution. A probable rename is refused. | | A constructor must supply any other default |
| Speculative runs repeat side effects | They make no calls; `isSpeculative`; the harness checks callbacks | | Effects outside the context repeat, as in any replay |
| The end of input expires state | It deletes none; `isEndOfInput` | | Processing-time timers fire early |
| Replicas share a host | Placed on different hosts; `status` reports it otherwise | | |
| No scrub | Continuous | Run (a pass) | |
| The loss of two coordinators loses the job | [Restored from a backup](coordinator-durability.md) | Run | |
| `read_uncommitted` consumers see aborted output | None without transactions | | With transactions they can see a record twice, but no uncommitted result |
| Erasure misses `corrupt-*`, savepoints and retired nodes | It covers the first two; `cluster decommission` wipes a node | Run (the first two) | No encryption at rest; exports; a node that was retired while down |
| Exception messages reach logs and `status` | Hidden | Run | |
| Each node has full access; `monitor.token` leaks over HTTP | Certificates bind roles and names; tokens need HTTPS | Run | No revocation except by rotation |

## Binding an identity

| Option | Verdict |
|---|---|
| Prove `admin.token` in the handshake | Storage nodes lack that token, so they could not verify a coordinator. |
| Require the certificate to name the coordinator's host | Needs no option, but breaks the released Kubernetes setup, whose pods share one certificate. |
| Roles and node names as URIs in the certificate | Chosen. A company's authority can issue them too, and released certificates have none. |

Checking only names would not have sufficed, because no handler checks the sender of a directive. So each message type has its sender roles, and the
simulation checks all its traffic against that table. `init --from` without `--role` still grants all roles, because released scripts run all three
kinds of node with such a directory.

## Remembering savepoints

The list belongs to the cluster, because a restore replaces the job's record while the older savepoints still hold its keys. A savepoint is registered before its first
file. A missing directory is not forgotten automatically: it looks the same as an unmounted volume or a moved savepoint. The list is not part of the
coordinators' backup, and a cluster that is restored elsewhere knows only the savepoint that it came from.
