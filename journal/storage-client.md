# Storage client

## Problem

A checkpoint waits for its slowest read. Under `remote`, 1.2% of the reads take 50 to 60 ms, so every epoch has one. A
dead, paused or slow node affects a third of all reads, which is more than a hedge budget of 10% can cover. And the client
may cost only a small part of the 12 us per event.

## Decisions

| Question | Rejected (by reasoning) | Chosen |
|---|---|---|
| Tracking reads | A map entry and a timer per read | Reusable slots in intrusive FIFO queues, one queue per timeout count, one timer |
| Read id | 31 bits. With 32,768 slots, a generation repeats after 65,536 uses, about 400 s, and a node that was paused so long would answer the wrong read. | 63 bits: generation, slot, transmission |
| Latency samples | Excluding repeated reads, as TCP does. After a rise to 1 s, every read is repeated and nothing is ever sampled. | The id says which transmission was answered; only first transmissions are samples. |
| Detecting a bad node | A latency quantile per node. Winning hedges hide exactly the samples that would show it. A moving average per read fails too: late reads are noticed in bursts. | Counts of timely and late reads that halve once per hedge delay |
| Budget | A plain 10% limit | Winning hedges are refunded, and leaving an avoided node is free. |
| Hedging stage requests | Two of three already hide the tail, except with probability 0.04% per task and epoch. | Resend after 150 ms, bounded in bytes |

Reads, scans and outbox reads share one `RequestTable`.

## Measurements

Simulated time with fake storage nodes: 10,000 reads/s, the 5 s after the change, seeds 11 to 13, worst run. Extra is
hedges plus retries per read. Node avoidance is on in both columns.

| Change from `remote` | Hedging: p99 / p99.9 / max, extra | No hedging |
|---|---|---|
| None | 16 / 22 / 52 ms, 1.3% | 53 / 59 / 60 ms, 0 |
| One node paused | 17 / 23 / 51 ms, 1.5% | 54 / 203 / 252 ms, 0.2% |
| One node 10 times slower | 17 / 23 / 35 ms, 1.5% | 53 / 60 / 206 ms, 0 |
| One node refuses all reads | 17 / 22 / 50 ms, 1.5% | 52 / 59 / 60 ms, 0.1% |
| All nodes `fixed:50ms` | 51 / 51 / 51 ms, 1.2% | 51 / 51 / 51 ms, 0 |
| All nodes fixed at 1 s | 1001 ms, 36% | 1001 ms, 30% |

The last row is a cost that remains: until the first answer arrives, a jump to 1 s looks like loss, and retries are not
budgeted. From 2 s after the jump, extra transmissions are below 1%.

CPU: 62 to 86 ns per read in a plain loop on JDK 17, with 300 reads per flush, a stub transport and the stub's parsing
included. That is one process with six passes, on a shared machine.

## Staging once per worker, on reliable channels

**Problem.** Each task resent segments after a timeout, while the originals were still queued on the shared link. Every
epoch also cost tasks x nodes requests, log records and timers, and two thread hops for the acknowledgment.

| Question | Rejected (by reasoning) | Chosen |
|---|---|---|
| When to resend | On a session reset or a negative acknowledgment. A node can also lose a request by reopening its store or by evicting an orphan, and each such path would need its own notice. | A small query on the same ordered channel, which the node answers with what it lacks. One mechanism covers all losses, and it cannot overtake the data. |
| Write hedges | Keeping them. A copy on the same connection cannot overtake a real queue or fsync; it only drew again from the latency injector. | Deleted, with their test. While a replica is down, 2.4% of a worker's epochs again wait 50 ms under `remote`. |
| One read client per worker | The main loop would do per-read work, with cache misses across threads, and one core would limit the worker. | One per task thread, so requests and timers follow cores. |
| The watermark of a request | One per task, which needs a new log format | The lowest of the worker's tasks. It only permits expiry. |
| Large values | A second read path with its own table | The node reports the size, and the reader scans that one key within a byte limit. |

Compression, on one 64 MiB log file of the fraud job. The file was from the end of a run, so it has more timer
deletions and expired holds than usual, and only the ratios carry over.

| | Entries: size, ns per byte to compress / decompress | Outboxes |
|---|---|---|
| LZ4 | 33%, 1.0 / 0.2 | 22%, 0.7 / 0.1 |
| Zstandard -1 | 26%, 1.4 / 0.5 | 16%, 1.0 / 0.3 |
| Zstandard 1 (chosen) | 20%, 1.5 / 0.6 | 12%, 1.2 / 0.4 |

A mistake: `StorageNode` dropped the new query, because it lists request types by hand. 121 of 1,000 simulation seeds stalled.

A second mistake: a node first reported every segment that it lacked. With tiny budgets it evicted the resent ones again,
the next in the chain first, and workers sent 200,000 requests in 158 simulated seconds (seed 831). A node now asks only
for the segment that continues a chain, and evicts that one last.

Fresh seeds then found two more. The eviction could pick a request that was already evicted (seed 227002661). And with a backlog
of one byte, each waiting request took an fsync of its own, so all nodes stayed saturated and the slowest never acknowledged again
(seed 226000662). Waiting requests now enter the log together. Each seed passes with only these changes.

## A slow node that counted as healthy

With one node 10 times slower, the p99 was 250 to 285 ms instead of 165. Placement gives a thread's shards the same first replica, so its latency percentile was that node's.
Once the hedge delay had followed it, no request missed the delay. The unit tests had spread their reads over all nodes.

| Limit of the delay | Outcome |
|---|---|
| It falls when a hedge wins, and rises when one loses | Follows a gradual slowdown: hedges that are sent just before the answer lose. |
| A multiple of the hedges' own latency, from late answers too | Chosen. One hedge is timed at a time, so a freed slot keeps nothing. |

Zstandard's hash size and minimum match length changed neither its time nor its ratio by more than the noise.
