# Imports, restores and erasure

**Problem.** Three commands must write state that no record produced. A failure must leave existing state untouched, an
import of many hours must be resumable, and P1 to P5 must hold around all of them.

## One mechanism

A shard has one writer per attempt, so the tool gets an attempt. It stages with the workers' own client, and the storage
nodes need no new write path: quorums, repair and shard moves apply as they are.

| Option for an import | Why not |
|---|---|
| Write into the existing job under new state ids | Shard watermarks never decrease, so TTL would break after going back in time. |
| Build runs offline and hand them to the stores | The fastest, but a second write path, tied to the store's format. |
| Run the importer as a worker of a special job | It would inherit triggers, handovers and warm-ups that it does not need. |
| A separate job that one commit renames | Chosen. It needed job deletion on storage nodes. |

Replacing a job broke three assumptions. Revisions started at 1 for each job, so a delayed command could have hit the
successor; each job id now has its own range. Running workers accept only higher attempts, so attempts continue per name.
Their last reports of the old job looked like a lost Raft log, so reports up to the retired attempt are exempt.

List positions contain the epoch of the append, and a restored job starts at epoch 1, so its appends would have sorted
before the restored elements. Continuing the epochs would have broken the storage nodes' rule that a chain starts at 0.
Savepoints and exports number each list from 0 instead.

## Output after a restore

Output is not deterministic, since partitions interleave freely. So results that were published after a savepoint cannot
be skipped by counting, and a restore is exactly once only if there are none. The progress records say whether that holds.
The restore then overwrites them with an attempt that no worker can follow, which stops the original job for good.

A run on real processes showed a hole: after an import had replaced the job and published more, a restore of the original's
last savepoint passed that check. A replacement now also compares its offsets with those of the job that it replaces.

Copying unpublished outboxes into the savepoint was not built. Waiting for their publication takes about 100 ms, at the
price that no savepoint completes while the destination is down.

## Erasure

Erasing inside a task would not pause the job, but it needs the key's timers, which are indexed by time, and it would put
the key into the Raft log. As an attempt, it left a gap of 1.1 s between checkpoints, for a card with 69,000 entries at
20,000 events/s. The command took 5.4 s with the purge.

Deleted bytes stay in the segment log, in older runs, in tombstones and in freed extents. Free space is overwritten only
after all nodes have merged, because replicas copy runs from each other. The test searches all files for the key.

## Does the simulation test this?

In 151 seeds it began 24 restores, 63 erasures and 21 upgrades. Two planted bugs were each found within those seeds: starting
an edit before the output is published failed 5 of them (P3), and keeping the positions of list elements failed 6 (P2).

## Measurements

3.35 million entries of the fraud job: 545 MB as JSON, 76 MB as a savepoint. One run each, with the JVM's start, on 16
cores that the three replicas shared with other heavy work.

| Command | Wall time | CPU of the command |
|---|---|---|
| `savepoint create` | 4.8 s | 4.5 s |
| `savepoint restore` | 5.6 s | 7.0 s |
| `state export` | 5.7 s | 11.7 s |
| `state import` | 8.9 s | 31.6 s |

Parsing alone, on 8 reserved cores, took 2.1, 1.0 and 0.8 s in three passes of one JVM, which is 1.5 us of CPU per line once
compiled. Nothing was measured beyond 545 MB. One process does all of an import, so 30 TB takes days; importers on
several machines would need one writer per range of shards.

## Restore with a file sink

Restore was first tested with Kafka only. With a file sink, it retired the original job's streams and then the restored job
failed, because the sink took the original's files for those of an unrelated run. Giving the restored job the original's
instance id would have lost the fencing between the two. Instead, the restore announces the new instance to the destination
once its check for repeated output has passed (`Destination.acceptExistingOutput`).
