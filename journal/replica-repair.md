# Replica repair

[run-repair.md](run-repair.md) replaces the entry snapshots, the lease and the quorum rule below.

## Problem

A replica with a gap must catch up under load, for 1,024 shards at once, from peers that may hold a committed segment only
as staged. It must never answer from the gap.

## Decisions

These were made by reasoning; the alternatives were not built.

- **Repair is a remote log replay.** The peer sends its log records after the requester's tips, aborted and uncommitted
  ones included, and the requester passes them through the chain rule that workers' segments and restarts use. Sending
  committed segments only would stall one case: a wiped replica that had acknowledged an uncommitted parent, which the
  worker therefore never resends, while the third replica is down.
- **Outboxes are copied separately from snapshots.** A shard that lacks unpublished outboxes does not serve, and asks for
  them. The same rule covers a snapshot import, a corrupt log record and a lying fsync.
- **Only snapshots are throttled.** A log copy that is throttled below the write rate never ends.
- **"No quorum" is inferred from "no commits for 500 ms".** A node does not know its peers' state, but a job with any
  shard below quorum completes no checkpoint.
- **A snapshot leases the peer's log.** Otherwise the log after a long copy is trimmed, and the copy starts again forever.

## Measurements

The fraud job on `faults.properties` at 20,000 events/s, with the RocksDB store, 1,024 shards and `remote` latency. Log
retention and flush size were 64 MiB, so that short outages need snapshots. The time runs from the return of
`cluster start-node` until `status` shows no under-replicated shard, polled every 1 to 3 s. These are single runs on a
shared machine with a load average near 50. `checker verify` passed in both.

| Fault | One flush per deleted shard | One flush per response |
|---|---|---|
| SIGKILL, restart after 1 s | 33.7 s | 2.0 s |
| SIGKILL, empty disk | 9.8 s | 4.7 s |
| SIGKILL, restart after 25 s | 41.8 s | 5.6 s |
| Longest output gap in the run | 263 ms | 227 ms |

The wrong guess was that an empty disk is the slowest case. An outdated one was, because the importer batched its
`finishImport` calls but deleted each old shard with a flush of its own. The simulated store has no flush cost, so only
real processes showed it. The empty disk deletes nothing, so its row shows the noise. Whether the restart after 1 s
used the log or snapshots was not recorded.
