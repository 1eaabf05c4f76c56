# Histories, small disks and bursts (`077dc676`)

A model's independent test, on three cores of an overloaded machine, so no time limit was judged. No run lost data or gave a new wrong answer.
It found [history2-1](../bugs/history2-1-full-disk-keeps-free-extents.md): a disk that snapshots have filled stays full. "Fixed" marks a build with that fix and the one of repair-3.

## Recorded histories

`random_faults.py` checks the promises that [core.md](core.md) lists. `checker_mutations.py` detected 21 of 21 alterations.

| Seed | Job | Faults, each with bursts | Records | Result |
|---|---|---|---|---|
| 901 | Elastic, local recovery | 7 episodes, among them lost coordinator logs, and an old and an empty disk | 226,558 | Output, windows and 3 exports are exact. 298 lookups differ. |
| 902 | Aligned, chained, small logs | 11 episodes on all roles, among them lost coordinator logs | 90,851 | No violation; 4 exports, 2,588 looked-up keys |
| 903, fixed | `auto`, local recovery, transactions, small logs | 11 episodes on workers and storage nodes; 21 attempts | 197,873 | No violation; 7 exports, no lookups |

A copy of the checker that permits a lookup to lack its key's latest records had no violation for seed 901. That fits known4-16; it did not verify that those records were only logged.

## Small disks

`random_small_disks.py` compares each read with a model. All but its last run overwrite 41 MB of state.

| Seed | Disk, MiB | Faults and commands | `077dc676` | Fixed |
|---|---|---|---|---|
| 1 | 100 | 6 rounds of outages, partitions, starvation, full disks, erasures and exports | Passed | |
| 2 | 84 | An outage | 1 of 2 runs: a node never recovered. The other had added logging. | Passed 2 rounds |
| 3 | 88 | Four nodes; a decommissioning, an outage, starvation and a savepoint | The job stalled. | Passed 3 rounds |
| 1 | 100 | Slow exports | The job stalled. | Passed 2 rounds |
| 1 | 94, without reserved blocks | Slow exports | Passed 2 rounds | |
| 6 | 84, without reserved blocks | 6 rounds of full disks, outages, starvation, a partition, erasures and a slow export | | Passed |
| 5 | 200 | 1,024 shards in a cache of 16 MiB, all state types; an empty disk, two outages and an erasure | | Passed 2 rounds |

## Other runs

- `random_bursts.py`, seeds 1 to 3: up to 520,000 point reads, maps of 200,000 entries, values of 16 MB and calls of 3 s on 4 to 8 tasks with heaps of 512 MiB.
  Seed 2 was elastic, and two had paused storage nodes and killed workers. No wrong read, exit or deadlock; up to 7 attempts per run.
  The first run of seed 2 reported 5 missing samples, because the script counted them while two workers were still publishing. It now ends the input first, and requires all.
- `power_loss_soak.py` with its defaults (ext4, 150 s, seed 1): 6 rounds and 77,164 offsets per partition passed, and 9 rounds on the fixed build. XFS and Btrfs did not run.
- `random_operations.py --seed=731`: **the model was wrong.** It hid a new entry below the shorter TTL's last expiry, which is the bug [features-7](../bugs/features-7-longer-ttl-discards-new-entries.md).
  The manual applies a longer TTL to all new entries. The model in `tests/repro/features` expires each entry by the TTL of that moment, and has no difference for that seed in 2 runs.

## Leads, not run

- (read) A source keeps snapshots of all requested shards until the copy's next renewal, although a short disk copies one. They held the space of two or three shards.
- (read) While one callback's reads exhaust `PointReadBudget` and it awaits a slow call, all other keys of the worker wait.
- A disk that 0.4.0 has already filled to the last block has no reserved manifest, and still needs space from the operator.
- Several jobs, a restore, or a lagging sink on a small disk; XFS and Btrfs when full; bursts of point reads in a chained job.
