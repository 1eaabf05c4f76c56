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

## The second check, after the rewrites that followed `9f84fc2`

The transport, flow control, staging, repair, the store's caches, publishing, event time and worker exclusion were replaced. This
check too was made separately from that work. **It found no wrong, lost or repeated result.** It did find missed time limits.

### Promises

| Promise | Source | Evidence |
|---|---|---|
| P1 to P5, and no half-applied state after a storage restart (F3) | Requirements | Each `keylane chaos` run: all output, the time of each score, the checkpoint history and exports |
| A hot or slow key does not block others (F1) | Requirements | Each workload has a card and a merchant with 5%. **Missed** by `slow_key_backlog`. |
| Drains stay short with 10,000 requests in flight (F2) | Requirements | Not checked; these rates are too low. |
| Output is exactly once with and without transactions, with deposed leaders and late writes | [Kafka](../docs/guide/kafka.md) | Broker faults and `kafka_delay` in both modes; the reference broker scenarios |
| A partial failure stops the job only briefly, and `status` names it | [Coordinators](../docs/internals/coordinator.md#partial-failures) | [The cases](chaos.md#measurements) |
| An empty, old, full or corrupt disk recovers, and the scrub finds unread damage | [Guarantees](../docs/reference/guarantees.md) | Random faults with 4 MiB of retained log, and three cases |
| Rescales, shard moves, savepoints, restores, upgrades and restarts lose and repeat nothing | The operations pages | The `kills_during` cases, random faults, the reference checker |
| Dead letters and `skip` affect only their record; large values cause backpressure | [Writing jobs](../docs/guide/writing-jobs.md) | `invalid_records`, `large_values` |

### Runs

The runs had 1,000 to 2,000 payments/s and shared a machine at load averages of 40 to 240, so their times mean little.

| Run | Commit | Result |
|---|---|---|
| Seed 720002: one broker, four storage nodes, small store | `197eab1` | Passes: 52 faults, 960,008 records, 33 exports |
| Seed 720004: transactions | Shortly before `6e196f6` | Passes: 18 faults, 420,008 records |
| Eight cases, with kills during savepoints, rescales and upgrades | The same | No violation; three of the faults below |
| Seed 720007: Kafka faults | Shortly after `9cbc8d3` | **No result**: a merge had broken the tool's export command. |
| `interrupted_upgrade`, `export_during_restart`, `wiped_storage_node` and four other cases | Shortly before `b469a0c` | No violation |
| Seed 720011: TLS, four storage nodes, small store, every fault type | `72df4fd` | Passes: 37 faults, 600,008 records, 15 exports |
| Seed 720012: transactions | `72df4fd` | Passes: 32 faults, 360,008 records, 14 exports |
| `kafka_cut`, `paused_broker`, `deposed_input_leader`, `large_values`, `flipped_bits`, `full_disk`, `kills_during_shard_move` | `72df4fd` | No violation in 1.6 million records. The scrub repaired 30 shards. |
| Reference scenarios `deposed-data-leader`, `paused-broker` | `72df4fd` | Pass, with gaps of 9.5 and 11.1 s |
| Reference scenario `deposed-progress-leader` | `72df4fd` | The first run ended before its fault, as some partition had no score within 30 s. The second passes. |
| Reference checker with operations, two seeds | `6e196f6`, `72df4fd` | Both pass: 710,008 records each |
| Seed 720017: Kafka faults, kills, pauses and wipes | `90ea60a` | Passes: 33 faults, 210,008 records, 17 exports |

The reference checker and scenarios are unmodified. The operations were a savepoint, `add-node storage`, an incremental savepoint with
`--stop`, a restore into a new cluster, `cluster restart`, and an export and import. Two nodes were killed during each savepoint, the
addition and the restore, and one of them was wiped. Only the second run still had input during the restore, and neither during
the import. Neither compared the live consumer's record.

### Faults found

| Fault | State |
|---|---|
| A node whose disk another file had filled failed again every 1.3 s, until its shards had moved away. | Fixed in `b112b8c`; the case passes. |
| A savepoint of 18 MB in 6,039 files took 5 minutes. | Fixed in `b112b8c`, which syncs small files together. |
| A worker without Kafka stopped the output for 5.4 s. | The outage timeout is now 2 s. One run then measured 4.6 s. |
| Behind a slow key, 8 checkpoints in a row were declined, and its task read nothing from a second source for 22 s. | **Open**: the start of such a backlog still misses the 5 s gap. |
| Without transactions, output resumed 4.1 and 4.8 s after a paused broker's failover, and 3.4 s after a deposed one's, instead of 2 s. Only the first figure is from an idle machine. | **Open**, cause unknown |
| Bursts of large values caused no restart, but a gap of 12 s on the overloaded machine. | **Open**; not measured on an idle one |
| `status` does not name a storage node with ten times the latency. | **Open** |
| Publication took 2 to 7 s for two minutes after a start, while checkpoints took under 400 ms. | The job used transactions by mistake; see [kafka-publishing.md](kafka-publishing.md#gaps-after-a-broker-fault). |

These runs did not find the lost Kafka output and the stale cache read that a [review](code-review.md) found at the same time, nor the
missing entries with a TTL that the simulation found. They include no power loss, erasure or second machine.

## The third check, before release 0.2.0

It was made separately from the work after `6c0b491`, against the promises of the second check, and adds erasure and output after an import. The
[review](code-review.md#third-review-the-changes-after-6c0b491) beside it found four faults that no run had found.

| Run | Commit | Result |
|---|---|---|
| Chaos seed 830001, without transactions, small store | `f1bcb8d` | Passes: 9 faults, 2,000,008 records, 6 exports |
| Reference checker with operations, 5,000/s | `f1bcb8d` | Passes: 15 kills, 1,760,208 records. The input had ended before the import. |
| The same at 8,000/s | `3543fae` | Passes: 17 kills, 1,790,208 records, of which 579,282 followed the import. The live consumer's record matches. |
| Chaos seed 830004, without transactions, small store | `3543fae` | Passes: 15 faults with 3 deposed brokers, 1,400,008 records, 8 exports |
| Chaos seed 830005, with transactions | `3543fae` | Passes: 17 faults with 2 deposed brokers, 1,400,008 records, 8 exports |
| `kills_during_rescale` and `kills_during_upgrade`, at 4,000/s | `3543fae` | The operations ended and the cluster recovered, but **the results were not verified**: the checker, limited to 4 GB of machine memory, was stopped after four minutes in its export comparison. |

Chaos had 10,000 payments/s, three brokers and four storage nodes. All processes shared four cores with other work, so times mean little. The runs of
`3543fae` had 128 key groups and a build from before its rebase and formatting; their chaos drew only kills, pauses, deposed brokers, late Kafka requests and operations.

The operations were an assisted savepoint, `add-node storage`, an erasure, an incremental savepoint with `--stop`, a restore and an import, with two or three
kills during each. Between them, the output topics changed to transactions and back. Of 200 extra cards, 100 were erased: their marker was in all replicas' files before and in
none afterwards, while that of the others remained. The export agreed, as did a restore of the earlier savepoint in the first run. These cards' events were late, so one window was compared by its sum.

With 1,024 key groups and saturated cores, seed 830001's savepoint of 44 MB took 136 s, and the output had a gap of 20 s meanwhile. A storage node
with a heap of 384 MiB reached 922 MiB. Neither cause was isolated. No run had TLS, power loss, a second machine, state far above memory, or the load of F1 and F2.

### Known faults and defaults

Each of the 27 [known kinds of fault](simulation.md#faults-that-similar-systems-have-had) names tests that exist and are enabled; the bodies of 11 were compared with their
scenarios. "A watermark overtakes timers" had only random tests, and now has its scenario.

The documentation's warnings added two cases to [unsafe-defaults.md](unsafe-defaults.md), both now fixed: restores during an alignment, and erasure beside an unfinished import. These
can still give a wrong result without an error: a changed time function of a TTL, and the two orders of moved keys in the review's open risks.

### Changed tests

| Change since `6c0b491` | As strict? |
|---|---|
| The simulation accepts an overload's restart | **No.** Scripted scenarios refuse it again. Random runs still accept it, as 3 of 96,055 seeds need it, so they cannot find a needless rollback. |
| Broker cases allow the measured time for markers instead of 4 s | **No**, as it had no limit. It is now at most 4 s. |
| Random chaos lost its buffers of 2 MiB for pending records and epochs | **No.** The settings were removed, so real processes reach these limits less often. The simulation still draws them from one byte up. |
| The brokers have `request.timeout.ms=1500` instead of 4000, and `replica.fetch.backoff.ms=100` | **An easier environment**, chosen after missed gaps. The deployment page recommends both; the gaps do not hold without them. |
| A worker is slow for 90 s instead of 45 s | The stated requirement, but the p99 "after 15 s" now covers more normal seconds. |
| `RescaleTest` has a load of 0.55 instead of 0.7 | The threshold fell from 0.8 to 0.6 on purpose, and the margin is smaller. |
| `MembershipTest` no longer delays an added partition | That mechanism is gone. `AddedPartitionIT` checks the order itself. |
| The distributed checker's buckets are a tenth of a window of an hour or more | Only for such workloads, where the timers of the last one or two buckets may be missing. |
| `FlowControllerTest`, `CheckpointIntervalTest`, `LoadBalancerTest` | They have exact values for changed policies. |
| `RunExchangeTest` no longer required the producer to merge | **No**: its equal cases could pass without a merge. It now waits for one. |
| All others through `3543fae` | Equal or stricter |
