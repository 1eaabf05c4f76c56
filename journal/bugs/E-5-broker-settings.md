# E-5: the brokers of the fault tests had become easier

**Found by** a model's review of the changed tests.

| What changed | Now |
|---|---|
| The time for markers added up to 4 s to a limit (`c53e3ddb`). | Undone for the three broker cases: with the recommended settings, the limit is the failover plus 2 s in both publishing modes. |
| `request.timeout.ms` fell from 4000 to 1500, and `replica.fetch.backoff.ms` from 1000 to 100 (`59c1c0dd`, `ae876249`). | `paused_untuned_broker` and `deposed_untuned_broker` run with the former values. Only they keep the allowance for markers. |
| A restarted single broker first fenced its old registration, so that Kafka lost no markers (`5c9c064f`). | Removed. A writer now waits for its markers, and a takeover writes omitted ones. |

**Why the former timeout needs the allowance.** A transaction coordinator has one request per broker in flight, and sends a marker to the new leader only when that request has timed out.
Until then a `read_committed` consumer sees nothing after the open transaction, whatever any client does. With a timeout of 4 s, no program can keep a limit of 2 s.

**Results.** With three workers on four cores, both untuned cases meet their limits in both modes, and so does `paused_broker`. `deposed_input_leader` in transactions
[misses the restored limit](known-33-missed-time-limits.md) by 246 ms.

**The single broker.** A run of `faults.properties` in transactions killed it three times, beside kills of each role, two additions of partitions, a savepoint and a restore. All output of 2,110,200 records was right.
No log showed an omitted marker in that run; `ReplicatedTopicTest` forces one.
