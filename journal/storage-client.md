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
