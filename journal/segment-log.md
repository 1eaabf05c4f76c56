# The segment log

## Problem

A node gets about 20,000 segments per second for one job (1,024 shards, 20 checkpoints), many of them empty. It must
acknowledge them after fsync, keep them until they are committed, flushed and published, and serve them to peers.

## Decisions

These were made by reasoning; the alternatives were not built.

| Choice | Rejected | Why |
|---|---|---|
| One log per job | One log per node | A stopped job with staged segments or unpublished output would hold the shared log forever, unless its records were rewritten out of order. The price is one fsync per active job and group. |
| Outboxes stay in the log, with an index in memory | Outboxes in the store | They are read only after a failure, and would be the store's largest write. |
| Apply only what is durable in the log | Apply on commit | The store could flush a checkpoint whose outbox the log then loses. |
| Segments beyond the memory budget are read back from the log | Refuse them | Later epochs of fast tasks could fill the budget and block the one epoch whose commit would free it. |
| A segment weighs 512 bytes more than its size | Count bytes only | An empty segment takes 3 to 4 bytes, so 1 GiB of an idle job's log would hold 300 million segments to replay. It now holds 2 million. |
| The header checksum covers file name and offset | Stop at the first bad record | Recovery can find the next record, so one flipped bit costs one record and not the rest of the log. |
| After a failed fsync, truncate and write again | End the process | The restarted process would read the dropped pages from the cache and take them for durable. |
| The placement version is logged | Take the first placement after a restart | A former leader's placement would delete shards that the node has since received. |

## Pins

A read floor can reveal a commit before the directive that pins it. Keeping a snapshot of every recent checkpoint would
open 20,000 snapshots per second. Instead a shard does not move past a checkpoint until a directive has covered it. That
normally delays nothing, since the directive for epoch N arrives long before N+1 commits.

## Do the tests notice bugs?

Each of these bugs was planted by itself. `RandomFaultTest` ran with 30 seeds.

| Planted bug | Named tests that failed | Seeds that failed |
|---|---|---|
| Acknowledge before fsync | 2 | 0 |
| Ignore the read floor | 4 | 30 |
| Compare epochs without attempts | 2 | 15 |
| Repeat a failed fsync without truncating | 1 | 2 |
| Trim unpublished output | 2 | 28 |

The random test misses the first one: the simulated fsync takes no longer than any other action, so a power loss rarely
falls between it and the acknowledgment.
