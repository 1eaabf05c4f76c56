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

## Open risks

- One machine carries all bytes. Several commands could share the shards, or nodes could write to a shared volume.
- An increment includes what merges have rewritten, which is sometimes a whole shard.
- The seeded simulation restores entries only. Restores of runs are tested on real processes.
