# Conditional commands in the coordinator log

## Problem

A leader derives commands from reports. Its proposal can be lost, or commit late, and the leader can be stale without
knowing it. Each of the seven commands would need its own argument for why that is harmless.

## Decision

Each command names the job revision from which it was derived, and takes effect only at that revision. The leader keeps
no retry state: after a commit or a one-second timeout, it derives the next command from the committed state again.
This allows one command in flight per job. That is enough, because a checkpoint entry covers all earlier epochs.

The same rule gives the check for a lost log. A storage node that is ahead of the leader means either a lost log or a
later leader. The leader proposes a halt at its own revision. A later leader's commands precede the halt in the log, so
it takes effect only if the entries really are missing. No separate leadership confirmation is needed. A new attempt
also waits for reports from two replicas of one shard, so that a rewound cluster cannot reuse an attempt number first.

## What is replicated

| Item | Choice | Reason |
|---|---|---|
| Triggers | Leader only, relearned from reports | A second entry per checkpoint would double the Raft cost |
| Declines | Replicated | Otherwise a new leader could complete a checkpoint that a poller has seen as declined |
| Stop request | Leader only | A stop that never finished would end the job again directly after the next start |
| Pin leases | Leader only; the pins are replicated | A new leader grants a full lease |

Declining every checkpoint that times out has a livelock: if storage is always slower than the timeout, nothing ever
completes. So the newest triggered epoch is never declined.

Committed placement versions never decrease. Without that, an epoch whose quorum was counted before a shard move could
commit after the old replica was deleted.

## Key groups

Giving each partition with all its key groups to one task avoids every shuffle, but 4 partitions on 3 tasks gives one
task twice the load. Instead, key groups are sorted by partition and cut into equal ranges. That is balanced always and
fully aligned when the task count divides the partition count. With 32 partitions on 6 tasks, at least 970 of 1,024 key
groups stay on their reader.

## Found by tests

When all workers were restarted together, the first new registration started an attempt that included another worker's
dead process, and a second attempt followed 400 ms later. An attempt now waits while a disconnect hint is unanswered.
