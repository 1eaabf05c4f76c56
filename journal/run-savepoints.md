# Savepoints of runs

## Problem

One process scanned, converted and compressed every entry, and started again after a failure. A restore staged all entries
through one client, three times.

## Options

| Question | Option | Result |
|---|---|---|
| Increments | A chain of deltas | Not built. Deleting one savepoint would break its successors. |
| | **A file per run, and hard links to an earlier savepoint** | Kept. Each directory is complete, and resuming is the same check for existing files. |
| Restore | Decode the runs in the command, and import entries | Not built for runs: it keeps the single client. Released savepoints still restore this way. |
| | Install the runs as they are | Wrong. Filters depend on the cluster's hash seed. |
| | Load the nodes, and then commit | Wrong. A node that is ahead of the coordinators looks like a lost Raft log. |
| | **Commit first, and let the command be the only peer that has the shards** | Kept. Pacing, resuming and the other two replicas are ordinary repair. |

The restored job continues after the savepoint's epoch, so list positions, which contain epochs, need no conversion. Erasing
a key from a savepoint passes its shard through a temporary store, so the command knows nothing of the run format.

## Measurements

Three storage nodes, 96 shards, on a shared machine. Times include the start of the command's JVM.

| The same state, at a load average of 160 to 240 | Entries (`9f84fc2`) | Runs (`b112b8c`) |
|---|---|---|
| Size | 623 MB | 859 MB |
| Savepoint | 13.2, 15.2, 14.2 s | 7.4, 5.7, 5.4 s |
| Start with a restore, and without | 23.8 and 9.9 s | 27.4 and 16.9 s |

With 6 nodes, or 8 times the rate, the times were no different, because the machine had no idle core. **So the scaling with
nodes is not measured**, and a restore to three nodes is not shown to be faster.

Four successive increments of 1.4 GB, with 13.6, 19.1, 13.2 and 13.2 MB flushed in between, copied 44.2, 21.2, 14.4 and 14.5 MB.
After a savepoint for which one node had been down, the next copied 191 MB: each replica flushes a pinned checkpoint itself, so their
newest runs differ. The 37.4 million exported lines had the same checksum before a savepoint, after its restore into a new
cluster, and after a restore in which the command and then a node were killed.

## What failed

A savepoint of 6,039 small runs took 5 minutes on a busy disk, with one fsync after another in each stream. Small files are now
synced together. That case was not timed again.

## Several machines

| Option | Verdict |
|---|---|
| Nodes write to a shared volume | Not built. It scales with the nodes, but compression would take their cores, a hung mount their threads, and a command could name paths on them. |
| A fixed share per command | Not built. Each failure would need the same share started again. |
| **Assistants that coordinate through files** | Kept. They join and leave freely, and need no port and no Raft entry. |

A process that is taken for dead may still write. Instead of fencing it, all writers of a run produce the same bytes, and none truncates below the final size.

`benchmarks/backup-rate 15000000`, one run, three storage nodes, one core per process. Another benchmark's preload shared the cores and the disk, so
**this is no clean scaling figure**. The times include the start of a JVM on one core.

| 1.69 GB of runs | 1 process | 2 | 4 |
|---|---|---|---|
| Savepoint | 17.7 s | 9.0 s | 7.8 s |
| Restore | 14.0 s | 12.5 s | 11.4 s |

A restore to three nodes hardly gains. In another run's progress lines, most bytes had been sent when 16% of the replicas were complete, so merging and the
copies between nodes take most of the time.

Four increments, after 20.1, 16.8, 16.2 and 16.4 MB of flushed changes (1.0 to 1.2%), copied 22.2, 18.6, 17.8 and 18.1 MB (1.1 to 1.3%).

## Size

Zstandard at level 1, one frame per part, stores 1,694 MB of runs in 984 MB (0.58). The release's savepoint was 0.73 of the runs, on another
state of the same job. A base is verified before its files are linked, so an increment reads and decompresses all of it.

## Open risks

- Assistants have run only on one machine's local file system, not on NFS. `savepoint verify` still uses one machine.
- An increment includes what merges have rewritten, which is sometimes a whole shard.
- The seeded simulation restores entries only. Restores of runs are tested on real processes.
