# Topic patterns and output timestamps

## Patterns

A source is one topic: its partitions are numbered from 0, and the order of keys across added partitions rests on one partition count per source. Only the first option was built.

| Option | Consequence |
|---|---|
| **Match once per process, and add one source per topic** | Each topic keeps boundaries, merges and portable offsets. A new topic is an upgrade, and `defineGraph` asks Kafka. |
| One source, with partitions numbered by a hash of the topic | New topics are found while running. With 1,024 partitions per topic and 8 sources, 100 topics collide with a probability of 2%. Added partitions would lose key order. |
| One source, with numbers from a registry topic | No collisions, but a second log to back up, and the same loss of order |

Open: a worker that restarts after a matching topic was created has another graph, and is refused until all workers restart.

## Timestamps

Publishing without transactions relies on the broker refusing batches older than five minutes. Such a topic would refuse a stored event time after any outage, and block all later output.
So `setTimestamp` requires a topic without that limit, which is written in transactions. Replacing an old timestamp by the current time would be a wrong answer.

A record without a timestamp takes no more space: a flag in its buffered length marks the others.
A takeover searches output by time only for a lower bound, and transaction markers have the broker's time, so old and future timestamps only widen that search.
