# The order in which a task reads its partitions

**Problem.** A Kafka reader took turns by whole responses. A quiet partition got one small response per 4 MiB of its neighbor's backlog. After a stall, the hot partition fell further behind while the others caught up.

The two goals conflict: reading the oldest backlog first lets a quiet partition's short backlog grow as old as its neighbor's. These options were only reasoned about:

| Order | Objection |
|---|---|
| Equal turns by records | It ignores age, and keeps a response of each partition open. |
| The oldest first | A short backlog never ends, and wrong timestamps starve a partition. |
| The shortest first | One of several equal backlogs runs far ahead of the watermark. |

**Chosen** (`ReadOrder`): partitions within 1,024 offsets of their end come first. Three quarters of the other records come from the oldest backlog. The rest goes to a backlog of under an eighth of its size, or else in rotation.

**Measured** once each, with real processes on four saturated cores and verified output. One of 12 partitions received 200,000 events/s for 10 s.

| p99, ms | That partition | Its neighbor | The other tasks' partitions | Ratio |
|---|---|---|---|---|
| Before | 4,983 | 3,059 | 819 | 3.7 |
| After | 3,373 | 674 | 642 | 1.05 |

The preference for the oldest backlog has only unit tests. It holds within a task; tasks still share credit without regard to their lag.
