# Rebuilds, disk space and erasure on large shards

Release 0.3.0 scanned or rewrote whole shards for each of these. Cluster figures are single runs of `benchmarks/maintenance.py` with 64 shards, on 16 cores of
an otherwise idle machine whose other half ran a second case. Each passed sampled verification.

## Rebuilds: verify runs, not shards

Both peers digested every entry, which limited a rebuild to 24 to 35 MB/s. A run now stores a hash of its blocks. Replicas list their runs, and digest only
those that differ and follow the receiver's own. A tombstone counts only if it hides an entry of a skipped run. The first round asks the filters, and the second
looks keys up, which 9 of 128 comparisons needed after the first. Only a digest of all runs can declare a replica divergent.

| Case | Copied, MB | Digested by both peers, MB | Of the 128 MiB/s | Mean p99, ms; before |
|---|---|---|---|---|
| Empty disk, 100,000 events/s | 2,567 | 319 | 99.7% | 157; 181 |
| The same after an erasure | 3,133 | 3,563 | 99.9% | 197; 140 |
| 84 MB missed, 2 million cards | 60 | 14 | | 200; 181 |
| 85 MB missed, 20 million cards | 67 | 16 | | 212; 173 |

"Missed" is what a peer staged until the repair ended, output included. Counted only for the 15 s before the restart, a return shortly after a rebuild, on a busy
machine, read 3.8 times as much: a peer that defers its merges shares fewer runs. Replicas purge at different epochs, so the runs of an erasure differ until they expire.
Requesting a page when the rate allows it, instead of at the next tick, was not measured alone.

**A wrong guess.** A rebuild of 1,024 shards never ended, and the new rounds were suspected. The cause was older: a spill step synced one file per shard, and took longer
than the epochs that it covered. So each shard had another file before its last one was loaded. Steps now omit the shards that are loaded next, and have their own thread.

## Disk space: keep time partitions

| Option for a purge | Verdict |
|---|---|
| Merge all runs | 1.6 bytes per live byte for good |
| One pass with one output per partition | Not built. It needs space for a copy of the shard. |
| **One partition after the other, without the keys of newer runs** | Kept. It reads about three times the shard. |

The outputs have no tombstones, so on another replica's older runs they would revive keys. They therefore all get one end checkpoint. A restore keeps its runs, each with its own
hash seed. Runs that cover all times, as after an import, are rewritten one by one at 20% of expired bytes.

`ScaleModelBenchmark` with 24 shards; peaks over three retention periods, per byte that a purge leaves:

| Live | After a purge: used; file | After a restore: used; file | Purge |
|---|---|---|---|
| 116 MB | 1.27; 1.35 | 1.28; 1.37 | 2 s |
| 1,139 MB | 1.24; 1.28 | 1.26; 1.28 | 18 s |

Runs were not bounded at 8 GB: 1 TB would have 125, and each doubling costs a filter bit. Indexes load in parts of 128 tables instead. A synthetic shard of 110 GB opens
in 0.3 s with 36 MB of heap, and one of 1,073 GB in 0.6 s with 212 MB.

Placement counts a shard as a whole multiple of the median one, so that ordinary differences move nothing. `PlacementPlannerTest` has 840 GB beside shards of 29 GB on 48 nodes.

## Erasure: search first, pause last

| Option | Verdict |
|---|---|
| Range tombstones | Not built. They change each read path, and cover neither timers nor map keys. |
| Scan a pinned checkpoint | It holds old runs for the whole scan, and a restart loses the pin. |
| **Scan the live state, and then only its newer runs, until a round is short** | Kept. Nodes filter by a Bloom filter of the keys, and the last round runs in the pause. |

10,000 of 20 million cards, with their map keys, at 100,000 events/s: 30,000 entries, a longest output gap of 694 ms, and 34 s until the last byte was gone. A pause deletes
at most 16 MiB of keys, so cards with long histories take several.

The leader drives the purge, so it outlives the command. A savepoint records hashes of the keys, which a restore deletes before its last step. They are encrypted like the runs,
because card numbers can be guessed from any hash. A test on real processes found that an erasure also removed a key's new state from a savepoint that followed the deletion.

## Kills

`erase rebuild --kills --cards 500000 --rate 10000` passed on six cores, with a longest output gap of 1.5 s. The erasure took 26 s. The rebuild's copy took only 1.6 s, so most kills missed it.

## Open

- A node that restarts during a purge starts it again, and the command holds all found storage keys in its heap.
- Rewriting a savepoint still takes one process.
- Purging all replicas at one epoch would keep their hashes equal.
