# Moving shards between working nodes

## Problem

Shards moved only off lost nodes, so an added node stayed empty and no node could be removed without a window with two
replicas. The old planner cancelled each move whose source was available.

## Decisions

- **A move has no stored reason.** The planner keeps a move while its source is lost or decommissioned, or while it still
  improves the placement. The same test starts it. A flag would have needed rules for a lost node that returns to an uneven
  placement, and for a cancelled decommissioning.
- **Zones first, then counts.** Each move lowers the pairs of replicas in one zone, or else the variance of the counts, so
  moves end. In five planner tests, from 3 to 24 nodes, they stay within 15% of the minimum number.
- **Decommissioning is in the coordinators' log**, not on the node, so a dead node can be decommissioned and a new job
  avoids it.
- **A working replica stays while its learner lags.** The joint quorum can be met by the two other replicas alone.

## Measured

One run at 7d80790: 30,000 events/s, 1.5 million cards, about 500 MB per node, 16 shared cores at load average 44.

| Step | Shards moved | Duration | p99 per second |
|---|---|---|---|
| Before | | | 219 to 415 ms |
| A fourth node is added | 768 | 30 s, with its start | 181 to 446 ms |
| The first node is decommissioned | 768 | 11 s | 179 to 217 ms |

Another node was then killed, so that many quorums depended on copied replicas. `checker run --sample 0.05` passed, the attempt
stayed 1, and the longest gap in a partition was 335 ms. With shards this small, the three placement versions per batch of 32
probably set the pace: the copy rate was 9 MiB/s of the permitted 128.

## A wrong guess

Reads go to a shard's first replica, and a learner takes the index of the replica that it replaces. Choosing sources by
count, with rotating ties, was expected to spread first replicas evenly. From three to four nodes it left one node with 86
instead of 256. The planner now reorders replicas whenever moves finish.

## Several jobs

Logs, backlogs and appliers were already per job. Reads shared one queue and one 64 MiB budget, so one job's backlog made
a node refuse the reads of all. A round-robin queue would also have needed per-job accounting in the responder and the
readers. One read service per job needs neither, and the operating system divides the CPU among their threads.
