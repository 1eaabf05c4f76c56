# Repairing shards by copying runs

## Problem

A snapshot scanned all entries of a shard, and the peer kept its log for it under a bounded lease. A copy that outlasted
the lease started again, and any outage beyond the retained log cost whole shards. The throttle was off whenever
checkpoints stalled, for whatever reason.

## Options

| Option | Result |
|---|---|
| Keep the log for an absent peer | Not built. Ten minutes are 17 GB per node, all indexed in memory and replayed at each start. |
| Put the peer's newer runs on top of the local state | Wrong. A run has no tombstone for a key that was written and deleted within its span, so a local run from that span would revive it. `ShardImportTest` has the case. |
| Install each run as it arrives | Not built. Resuming would be free, but a replica would move back behind what it has acknowledged. |
| **Keep the runs through the last common boundary, copy the rest beside them, and switch in one commit** | Kept. |

## Decisions

- **The learner logs live segments, up to a limit.** The log is per job, so one copy holds all shards' segments. Beyond
  the limit, a second copy fetches the newer runs, which are one shard's writes instead of the node's.
- **The manifest lists the parts of the current run.** A shard can be a single run of 20 GB. The parts are verified again
  after a restart, so freeing them need not wait for a commit.
- **Peers keep the boundary of an absent replica.** Otherwise one merge puts old data into the missed runs. The barrier
  applies only to absent or lagging replicas: with frequent flushes, a permanent one would block every merge.
- **Replicas report to each other.** That gives the barrier its epoch, and tells a missing quorum from other stalls.
- **A source over its rate sends an empty response.** Queueing would make its delay look like a failure.

## Measurements

The fraud job at 3,000 events/s on real processes, 96 shards, `storage.log-flush-size=32MiB` and
`storage.log-retention-size=8MiB`, so that all 96 shards needed runs. "Missed" is the staged bytes of a peer, which include
output. One run each, at `b74fb7f`; the checker passed in both.

| Outage | Missed, MB | Copied with 0.15 to 0.2 GB of state | Copied with 1.4 GB |
|---|---|---|---|
| SIGKILL, 1 minute | 38 to 39 | 25 MB (0.68x) | 36 MB (0.92x) |
| SIGSTOP, 1 minute | 38 to 39 | 33 MB (0.88x) | 60 MB (1.55x) |
| SIGKILL, 10 minutes | 402 to 403 | 182 MB (0.45x) | 212 MB (0.53x) |

The barrier alone, in `RunRepairTest`, where a merge of all runs becomes due during the outage: 3.8x and 13.1x the missed bytes
without it, for two sizes ten times apart, and 1.3x and 0.9x with it. Without a due merge it made no difference, so my first
version of that test could not fail.

An empty disk at 80,000 events/s and the default rate, on a machine with a load average near 100 on 32 cores. The state grew
by 9 MB/s, and the checker passed.

| Fault at half of the copy | State at the start | Copied | |
|---|---|---|---|
| None | 662 MB | 768 MB | 7.2 s from the return of `start-node` |
| SIGKILL of the learner | 865 MB | 451 + 607 MB | 1,003 MB of state at the end |
| SIGKILL of a source | 1,051 MB | 1,166 MB | No output for 3.4 s, while two replicas were unavailable |

The p99 per second varied between 150 and 650 ms without any copy, so that run cannot show what a copy adds to it.

### Two sizes more than ten times apart

Real processes at 500 events/s, so that the small state stays small; 96 shards, 32 MiB of unflushed and 1 MiB of retained log. All shards needed runs.
One run each, near `8360009f`; the checker passed in both.

| Outage | Missed, MB | Copied with 69 to 113 MB of state | Copied with 1,324 to 1,359 MB |
|---|---|---|---|
| SIGKILL, 1 minute | 6.7 to 6.9 | 7.3 MB (1.09x) | 5.8 MB (0.85x) |
| SIGSTOP, 1 minute | 6.7 to 6.9 | 3.9 MB (0.58x) | 17.9 MB (2.61x) |
| SIGKILL, 10 minutes | 67 to 69 | 30.7 MB (0.46x) | 45.7 MB (0.67x) |

The cause of the 2.61x was not traced. A replica also copies what it had applied but not flushed, which may matter when so little is missed.

An empty disk at 40,000 events/s, with 4 shards, `storage.repair-rate=8MiB` and 8 MiB of retained log, so that each shard's copy outlasts the log.
The checker passed in both runs.

| Faults | State at the start | Copied |
|---|---|---|
| SIGKILL of the learner | 394 MB, growing by about 4 MB/s | 192 + 250 MB |
| SIGKILL of the learner, and then of a source | 329 MB, and 539 MB at the end | 90 + 431 MB in 53 s. Without a quorum the rate limit ended. |

The state grows too fast for these totals to show how many bytes were copied twice. `RunRepairTest` bounds that.

## A disk that its own log has filled

The published epoch had to be in the log before a file could be deleted, and a full disk takes no record. That condition was
unnecessary. A real `tmpfs`, shrunk to its contents, showed two more causes that the simulated disk lacks:

- An unflushed log cannot be flushed without space. Deleting what both peers have merely applied is unsafe, since all three
  may do so in turn. They must have flushed it, and they do that only when asked.
- Opening the store rewrites the manifest, which failed. Accepting an identical manifest did not help, probably because the
  order of its shards had changed.

With 382 MB of unflushed log at 30,000 events/s, the node was ready 8 s after the disk had filled, and stayed so.

## A source with damaged runs

A source did not learn that the receiver had refused a part, so it stayed damaged until its scrub arrived, up to a week later.
Verifying the parts at the source and discarding its shard would be worse: during a rebuild, two sources with damage in different
parts would both give up, although together they have the whole run. The receiver now starts a comparison of that shard, which waits
until all three replicas are in service.

## Deleting log files

Simulation seed 82007306 had a replica that never acknowledged again. Each deletion took a turn of the log thread with a directory
fsync, so a burst of them delayed group commits by seconds. The replica fell behind its peers' logs, copied snapshots, and so made more
files deletable. Deletions now run on the copy thread. Seed 83008676 had another cause: a lost replica may go to a decommissioned node
that still holds shards, but only those of the same job counted.

## Open risks

None of these loses data.

- A merge that starts in the second before an absence is noticed can still cross the boundary. The barrier also ends after an hour.
- A copy resumes from another peer only for the runs that both peers have. With `storage.copy-runs=false`, that is none.
- If two replicas' disks are filled from outside while their logs are unflushed, neither trims, because one copy would remain.
  The job continues when space is freed.
