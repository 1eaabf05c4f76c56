# Soaks and scripted cases after 0.4.0

A model ran these on 8 cores of a busy machine. Elastic runs have local recovery. They found [chaos-1](../bugs/chaos-1-partition-closed-connections.md), [chaos-2](../bugs/chaos-2-bare-timeout.md) and [chaos-3](../bugs/chaos-3-scrub-skips-postponed-shards.md).

## Soaks

`077dc676`, 30 minutes with TLS on four saturated cores each, and so before the fix of chaos-1. Savepoints took 75 to 140 s each, which lowered the number of faults.

| Mode | Seed | Faults | Records | Exports compared | Result |
|---|---|---|---|---|---|
| Aligned | 470101 | 114 | 9,000,008 | 46 | No violation |
| Elastic | 470102 | 101 | 9,000,008 | 44 | No violation |

## Cases

The build was `077dc676` with the changes of `1109aa1f` and `89682aa2`, or `b817b52e` (\*). Each run had three workers. Two to five runs shared the cores, and only the cuts had a p99 near 250 ms before their faults.
**So these misses say nothing about the limits.** The runs at 2,000 payments/s also had `storage.cache=256MiB` and a young generation of at most 256 MiB.

| Cases | Mode, seed | Rate | P1 to P5 | Missed |
|---|---|---|---|---|
| The eight cuts, `kafka_cut`, `zone_cut` | Aligned, 470201 | 4,000 | Kept | `storage_cut`, directly after the start: 6.3 s. The other cuts took 1.3 to 3.9 s. |
| | Elastic, 470202 | 4,000 | Kept | The same: 5.4 s, of which the takeover took 3.0 s. The others took 1.4 to 4.1 s. |
| `killed_worker`, `hot_key`, `slow_key_backlog`, `invalid_records`, `interrupted_upgrade`, `export_during_restart`, kills during a rescale, savepoint and upgrade | Aligned, 470203 | 4,000 | Kept | `killed_worker`: 1,006 ms, and 8.8 s at its return while two other clusters started. `slow_key_backlog`: 5,145 ms. |
| | Elastic, 470204 | 4,000 | Kept | `killed_worker`: 2.2 s |
| `paused_broker`, both deposed leaders, `kafka_outage`, `rebooted_storage_node`, `slow_storage_node`, `full_disk` | Aligned, 470205 | 4,000 | Kept | `rebooted_storage_node`: 2.0 s. `slow_storage_node`: p99 2.0 s, 0.9 before. |
| | Elastic, 470206 | 2,000 | Kept | `deposed_input_leader`: 3.8 s. `rebooted_storage_node`: 2.0 s. Slow workers were excluded repeatedly. |
| Both untuned brokers | Aligned, 470205 | 4,000 | Kept | Paused: failover plus 3.7 s. Deposed: 5.6 s. A wait for markers may explain both; that was not traced. |
| The three slow workers, `flapping_worker`, `equally_slow_workers`, `cpu_saturation` | Aligned, 470209 | 2,000 | **Failed** P2; see below | The p99 of the three slow workers: up to 2.6 s |
| | Elastic, 470210 | 2,000 | Kept | The same: up to 12 s |
| `moves_beside_full_disk`, `moves_under_load`, `kills_during_shard_move`; six storage nodes | Aligned, 470211 | 2,000 | Kept | None, but the p99 was 3.1 s before the moves. |
| The last two; four storage nodes\* | Elastic, 470212 | 2,000 | Kept | `moves_under_load`: p99 5.5 s, 2.2 before |
| `flipped_bits`\* | Aligned, 470207 | 2,000 | No verdict: stopped during `divergent_replica` | No complete scrub pass: chaos-3 |

**Repeated alone**, in aligned mode at `b817b52e` with seed 470301 and 4,000 payments/s, without a violation: `storage_cut` (2.5 s) and `slow_key_backlog` (2.1 s, no declined checkpoint) met their requirements.
`killed_worker` **missed** its limit with 1,159 ms, as the first case and 23 s after the start of the load. No other case was repeated.

**The failed run.** Its final export did not start, which counts against P2: the tester's `_JAVA_OPTIONS` set a young generation that did not fit that JVM's heap. Its output was right, and its state was not compared.

**Stopped to free memory:** a first run of seed 470203, after a `killed_worker` of 2.6 s and 2.9 s at the return, and a first run of seed 470207, before its first case.

**Later runs,** on `649841c4`, with three workers at 2,000 payments/s on four cores of a busy machine. All kept P1 to P5.

| Cases | Mode, seed | Missed |
|---|---|---|
| `wiped_storage_node`, `flipped_bits`, `divergent_replica` | Aligned, 480207 | `wiped_storage_node`: 726 ms |
| | Elastic, 480208 | None |
| `large_values` | Aligned, 480209 | None |
| The three slow workers, `flapping_worker`, `equally_slow_workers`, `cpu_saturation` | Aligned, 480210 | The p99 of the two starved workers after 30 s: 401 and 275 ms |

**Not run** in elastic mode: `large_values`, `moves_beside_full_disk` and the untuned brokers.

## Broker faults beside the cases

`b817b52e`, with a script outside this repository, at 2,000 events/s.

| Scenario | Result |
|---|---|
| Deposed leader of input and output | Right output, and a gap of 12.3 s; limit 20 s |
| Deposed leader of the progress topic | Right output, and no duplicate |
| Paused broker | The first run was incomplete: beside four other clusters, no scores came within 30 s of the start, before any fault. The second had right output, and a gap of 11.8 s; limit 20 s. |
