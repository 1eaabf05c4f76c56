# Maintenance at 30 TB: targets and results

## Problem

The designs of [maintenance](maintenance.md), [object savepoints](object-savepoints.md) and [shared exports](shared-exports.md) were measured on small states and busy machines, and several missed their targets.
Either the code or the fixed costs could be the cause, so they were profiled and then timed on more state.

## Results

All runs had one machine. "Idle" is one with 32 EPYC cores and no other user; the other runs had four cores of a busy one, unless their entry says otherwise.

| Capability | Target | Small | Large | Verdict |
|---|---|---|---|---|
| Rebuild: rate | 90% | 0.3 GB: 99% | 2.6 and 3.1 GB: 99.7 and 99.9% | Met |
| Rebuild: p99 | 1.2 times | 1.17; after an erasure 1.14, 1.17, 1.07 | 0.87; after an erasure 1.41 | Missed once, at the large size |
| Returning node: read per missed byte | 3 | 2 million cards: 0.9 | 20 million: 1.0 | Met; once 3.8, shortly after a rebuild |
| Disk per live byte | 1.35 | 116 MB: 1.28 used, 1.37 in the file | 1.1 GB: 1.26 and 1.28 | Met, except for the small file |
| Heap of a synthetic shard | The default | 110 GB: 36 MB | 1,073 GB: 212 MB | Met |
| Largest per smallest node | 1.15 | 31 MB: 1.27, since shards under 16 MiB count as equal | 304 MB, 16 shards on six nodes: 1.27 | Missed on real nodes, cause not isolated; met in the planner's test |
| S3 upload per node | 100 MB/s | 0.53 GB: up to 39 | 4.9 GB, idle: 144, 175, 177 | Met at the large size |
| S3 restore per node | 100 MB/s | 0.53 GB: up to 60 | 4.9 GB, idle: 105, 171, 146 | Met at the large size |
| Increment: read per changed byte | 3 | 0.07 GB: 1.21 | 0.67 GB: 1.11 | Met |
| Recovery in another region | Exactly once | `RegionalRecoveryIT` | Not run | Met at one size, without kills |
| Erasure of 10,000 keys: longest gap | 2 s | 500,000 cards, with kills: 1.5 s | 20 million: 0.7 s | Met |
| Unplanned partitions | Half the peak rate | One task reads | | Not built |
| Export: four processes per one | 3.5 | 0.34 GB of JSON: 1.4; 2.55 GB: 2.1 | 9.5 GB, idle: 3.9; 11.9 GB: 2.9 | Not reliably met |
| Conversion: likewise | 3.5 | 1.6; 2.4 | 3.1; 4.0 | Not reliably met |
| [Reads per event at 2%](large-state.md) | 0.5 | 0.61 in one store | No cluster ran | Missed |
| [Five coordinators](five-coordinators.md) | Commits continue | `FiveCoordinatorsTest` | | Met with five zones |
| One shard: merge, copy, restore | 25 GB | 2.6 GB: 5.4, 3.4, 3.6 s | 25.4 GB, idle: 73 s, 59 s, not completed | Restored only up to 6.1 GB |

## Rebuilds at a tenth of the size

`maintenance.py rebuild erase rebuild rebuild rebuild` had a tenth of the cards, event rate and repair rate: 2 million, 10,000 per second and 13 MiB.

| Rebuild | MiB/s | Copied; digested, MB | Mean p99, ms; in the 10 s before |
|---|---|---|---|
| Before the erasure | 12.88 | 300; 159 | 205; 175 |
| After it | 12.98 | 300; 501 | 197; 173 |
| Again | 12.92 | 347; 570 | 172; 147 |
| Again | 12.90 | 381; 667 | 192; 179 |

Three times the digests did not raise the p99 here. The p99 without a rebuild varies from 140 to 184 ms, and the ratio of 1.41 had the lowest of those, so it may be noise. The large size was not repeated, and nothing was changed.
The erasure itself took 21 s, with a mean p99 of 296 ms and a longest gap of under 1 s.

With `--kills`, 500,000 cards and a repair rate of 2 MiB, an erasure, a rebuild of 16 s and a return of 14 s passed verification. The longest output gap was 5.6 s.

## S3: the fixed costs were the bottleneck

The guess was that a restore's sequence of request, decryption and write, for one page of 2 MiB at a time, limited it. With 0.9 GB on four cores, the first byte came after 4 s of 12, and each node then
restored about 120 MB/s. A node used 6.9 CPU-seconds: 4.0 to fetch, decrypt, decompress and verify, 1.1 to compile, and 0.8 to write. That sequence therefore allows about 200 MB/s, and **no code was changed**.

`benchmarks/backup-rate 45000000 s3` had 22 idle cores, beside the export's run on the other ten. Rates include the command's start, and two of the 96 key groups were compared afterwards.

| 4,936 MB of runs | Seconds | CPU-seconds of the three nodes |
|---|---|---|
| Create; each node uploads a third | 11.4, 9.4, 9.3 | 55, 43, 44 |
| Restore; each node fetches all | 46.8, 28.8, 33.8 | 137, 78, 77 |

The first restore was the only one that grew the data files. The uploads took 9 to 11 CPU-seconds per GB, against 13 on four cores. The default `storage.repair-rate` would limit both to 134 MB/s.

## Export and import: each process starts and compiles

On one core, exports of 44, 1,120 and 2,241 MiB took 8.6, 22.6 and 36.7 CPU-seconds: about 8.5 s, and 12.5 s per GiB. Four processes then reach 3.5 times at 20 times the fixed cost, or 14 GB.
Without the optimizing compiler, the second took 29 s. Faster rendering would lower the ratio, so nothing was changed.

| One run each; seconds (CPU-seconds) | Export: 1 process | 4 | Conversion: 1 | 4 |
|---|---|---|---|---|
| 9.5 GB of JSON in tmpfs, beside the S3 run | 104.5 (104) | 26.6 (105) | 218.7 (219) | 69.9 (275) |
| 11.9 GB on a disk, at a load of 45 to 140 | 139.8 (131) | 48.5 (175) | 435.3 (429) | 110.2 (434) |

**Both ratios above 3.5 are doubtful.** The single export spent 29 s in the kernel, against 8 s for the four; without that difference its ratio is 3.2. The single conversion ran while the machine's load rose.
The first row's import left the sampled state unchanged, and both exports of the second had one checksum.

## One shard of 25 GB

`LargeShardBenchmark` uses the store alone, with values of 1,000 bytes in random key order. The fill took 6.6 s for 2.6 GB, and 148 s for 25 GB on the other machine. The live heap was at most 727 MB.
The run's own timeout ended it during the restore, so the large shard's entries were not verified. The sizes ran on different machines, so their ratio of 13 to 17 does not show the growth.

On the busy machine, 0.6 and 6.1 GB took 2.5 and 37 s to merge, 1.2 and 19 s to copy, and 1.0 and 11.5 s to restore, with all entries verified. That is 11 to 16 times as long for ten times the bytes.
The load rose meanwhile, and the cause was not isolated.

## Unplanned partitions: not built

Tasks that read in parallel would have to order a moved key at its owner. Each record would carry the interval of sampled end offsets in which it was written, and the owner would hold it until all
partitions have passed that interval. Held records become checkpoint state, and a backlog has no samples, so the index of misdated keys would have to span workers. That changes the exchange, flow control
and the checkpoint format, and each case of order needs its test again. [Planned additions](planned-additions.md) already keep all tasks reading, so the merge stays.
