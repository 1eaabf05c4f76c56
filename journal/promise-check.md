# Checking the promises after the performance and operations work

## Problem

The changes after `86c9ac8` replaced much of what P1 to P5 rest on: flow control, the Kafka clients, the store's read
path, run copies between replicas, handovers, shard moves, savepoints and upgrades. The simulation covers neither Kafka
nor the on-disk store. This check was made separately from the work on that code.

## Promises and their evidence

| Promise | Source | Evidence |
|---|---|---|
| P1 to P5 | [Guarantees](../docs/reference/guarantees.md) | `keylane chaos`, the reference checker, the simulation |
| A wiped, old or corrupt replica catches up, and the shards of a dead node move | Guarantees | `keylane chaos` |
| A change of workers or storage nodes loses and repeats nothing, and its command returns when it is done | [Scaling](../docs/operations/adding-nodes.md) | The reference checker with faults during each command |
| A savepoint does not pause the job, and a restore after `--stop` continues the output exactly once | [Backup](../docs/operations/backup.md) | The same |
| Upgrades and rolling restarts keep the output exactly once, and a failed upgrade resumes the previous version | [Upgrades](../docs/operations/upgrades.md) | The same |
| The source returns what a `read_committed` consumer does, and the sink publishes once | [Kafka](../docs/guide/kafka.md) | Comparison with Kafka 4.4.0's source, and tests against a broker |

Imports from files and erasure were not run under faults on real processes. The simulation covers erasure and restores.

## Runs

All runs shared 16 cores with other work, at load averages of 35 to 125, so their times mean little. "Small store" is
`storage.cache=16MiB` and `storage.log-flush-size=8MiB`. In 73 s, each of four nodes then flushed 16 MB, merged 19 MB and
copied 51 to 55 MB of runs.

| Run | Commit | Result |
|---|---|---|
| Chaos seed 910001, 12 minutes, 4 storage nodes, small store | `7e27feb` | **P5 violated** after 39 faults |
| The same seed with the fix | `bb5175f` | Passes: 73 faults, 3.6 million records, 33 exports |
| Chaos seed 910002, 4 minutes, TLS | `7e27feb` | Passes: 21 faults, 1.2 million records. One repair took 49 s. |
| Chaos seed 910003, 7 minutes, 5 storage nodes, small store | `8a3b02e` | Passes: 56 faults, 2.1 million records |
| Chaos seed 910004, 7 minutes, TLS, small store | `2c552b0` and `3abefaa`, before a rebase | **Fails** after 29 faults, through its own export |
| Chaos seed 910005, 200 s | `d9b69a8` | Passes: 30 faults, 1 million records |
| Chaos seed 910004 again | `3454d5e` | Passes: 56 faults, 2.1 million records |
| Checker, plain faults: `faults` at 10,000/s, `long-horizon` at 1,500/s | `7e27feb` | Both pass |
| Checker, resizing: `faults` at 6,000/s | `7e27feb` | Passes |
| Checker, operations: `faults` at 6,000/s | `7e27feb` | **The job stayed down** after the third upgrade. A restore of its last checkpoint passed `verify`. |
| The same with another seed | `8a3b02e` with the upgrade fix | Passes, also the comparison with the live consumer |
| Simulation, seeds 200,000 to 207,999 | `7e27feb` | **2 fail** |
| Simulation, seeds 208,000 to 229,999 | `8a3b02e`, before a rebase | **3 fail** |

The checker is the unmodified reference one, with full verification, at `storage.cache=32MiB`. A script sent the signals and
ran the commands. Each pause or downtime lasted 1 to 4 s.

- **Plain faults:** SIGKILL and SIGSTOP of a worker, a storage node and the leader, then random ones until the input ended.
- **Resizing:** a worker killed while another joins; the leader and a storage node killed during `add-node storage`; the
  leader killed during a SIGTERM handover; a kill and two pauses during a storage decommission; a storage node killed while a
  worker leaves; then `cluster restart`.
- **Operations:** a storage node, the leader and a worker killed during three savepoints and three upgrades; a storage node
  killed during `savepoint create --stop`; then a restore into a new cluster with three workers.

## Faults found

| Fault | Found by | Fix |
|---|---|---|
| P5: a wiped node had copied 4 MB after 180 s. Each shard's import waited 3 s for a memtable that only the waiting thread could seal. | Chaos seed 910001; also found independently | `a6d14a4` |
| P2: after a recovery at the end of bounded input, a processing-time timer could set another, which added output. The restored task had the final watermark before its sources reported their end again. | Simulation seed 213100 | `2c552b0` |
| With one of four nodes lost and one decommissioned, a shard kept two replicas indefinitely. | Simulation seed 203560 | `8a3b02e` |
| `cluster start-node` during `cluster upgrade` left an unrecorded worker. Neither version could start, and the job stayed down. | Operations run | `3abefaa` |
| `cluster add-node storage` returned 0 with 32 of 768 shards moved, because no move is planned while a replica is down. | Resizing run | `14a6151` |
| With `client.rack`, the source stayed on a follower that had stopped replicating. `KafkaConsumer` leaves it after `metadata.max.age.ms`. | Reading | `10ea9cf` |
| A restarted worker's warm-up took a scan page that was meant for its earlier process, which had the same client id, and the worker failed. No real attempt shares an id with another process. | Simulation seed 308182, the only failure of 300,000 to 309,999 | A warm-up accepts only read responses from the network |
| Seed 201303 destroyed two replicas of a shard, of a job that had started on an already lost node. The guarantees exclude that, so the fault injector was wrong. | Simulation | `0cff035` |
| In seed 226688 a new job waited, as it should, for a third node that accepts shards. The simulated operator now adds one. | Simulation | `d9b69a8` |
| In seed 227372 the test asked for the status of a job that did not exist yet. | Simulation | `f7d1976` |
| During a crash of all nodes, the export of `keylane chaos` started them as for a stopped cluster, so the restart failed. It now uses `--config`. | Chaos seed 910004 | `3454d5e` |

Each failed simulation seed passes when the fixes are applied to the commit on which it failed.
The last four rows change tests. A second reading of those changes found that each only keeps the test within the documented
assumptions. The export's race with a restart remains for users.

`a6d14a4` also fixes lost and restored keys after an import of several runs. Neither these runs nor my reading of that code
found it; it needs large shards. The small store tests frequency, not size.

## The Kafka clients

| Subject | Finding |
|---|---|
| Aborted transactions, markers, compaction gaps | The same logic as `CompletedFetch`. The new `CompactedTopicTest` compares both from random offsets, with fetches of 1 byte to 1 MB. |
| Compression, legacy formats | Already compared with the standard clients. |
| Sequence numbers and retries | One unchanged batch is in flight per partition. A batch that is split after an unanswered attempt gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, which ends the writer and repeats nothing. |
| Epoch overflow | The producer id changes after 32,766 commits, or 55 minutes at 100 ms, which no soak had reached. Three streams committed 32,790 transactions each, two with a takeover before every commit near the limit. All 98,370 values arrived once and in order. The test takes minutes, so it was not kept. |
| Leader changes, truncation | Fetches carry the leader epoch and the last fetched epoch. The latter is not in checkpoints, as [Kafka](../docs/guide/kafka.md) says. |

## Changed tests

| Change since `86c9ac8` | As strict? |
|---|---|
| `MembershipTest` waits 1.3 s instead of 2.3 s | Yes. The failure timeout fell by the same second, and both margins remain. |
| `BloomFilterTest` | Yes for false negatives. The bound is now 0.4% at 16 bits per key instead of 1% at up to 14, for another design. Its round trip no longer uses a file. |
| `TaskPropertyTest` skips equal checkpoints | Yes. It skips only without output and with equal positions, watermarks and storage write count. |
| The densest timer programs get no chain | Not weaker than before, as chains are new, but it omits 23 of the first 1,000 seeds' chains. With the chain, all 23 pass at `7e27feb`, in up to 207 s each. |
| `RandomLimits` | Yes. It only adds two dimensions, though each seed now runs another scenario. |
| `PaymentParserTest` | Stricter in comparing a reused parser with a new one. A quarter of its 50,000 inputs are now unmutated. |
| The model's watermark bounds | Unchanged without idle timeouts and chains. With an idle timeout, which 40% of the seeds have, the model accepts any partition as idle, so it cannot see a timer that fires before a busy partition's records. `IdleSourceTest` and a scenario test cover that. A chain's earlier stage may be ahead of the checkpoint's watermark by design; it is still checked against its own. |
| `ConcurrentTransactionsTest` | Stricter: `OUT_OF_ORDER_SEQUENCE_NUMBER` was required and is now forbidden. |
| The interceptor test is gone | Interceptors are refused, which `KafkaClusterTest` checks. |
| `MemtableTest` has no equal-hash case | The index no longer stores hashes. Its chains always hold other keys, which the new test looks up. |
| `ShardMoveTest` ignores moves off other nodes | Yes. Balancing moves are new; the assertions on the lost node remain. |
| `CompactionPolicyTest` fixes the size ratio at 8 | The same test, but shards now use 6 to 10. |
