# Online lookups

## Problem

An authorization service could not read a card's features. `state get` needs the admin role, pins a checkpoint on all nodes and scans the
shard's timers, which took 2 to 6 s per key. The job's own reads cannot serve either: they are fenced by attempt, their floor counts as a commit
notice, and they may see a part of a segment, which only the task's cache hides.

## Decisions

The rejected options were not built.

| Question | Choice | Rejected |
|---|---|---|
| One checkpoint per key | Optimistic reads: compare the shard's position, and a flag of the applier, before and after. The job pays two volatile writes per segment. | Reading on the apply loop, where a device read delays commits. A snapshot per lookup, which only that loop may open. The position alone: the store publishes it after a normal segment, but before the run of a large one. |
| Expiry and formats | The leader sends subscribers a notice of each commit, before any directive. A result counts only with the notice of its own checkpoint. | Storage's watermark, which is the confirmed one and may be a day behind. Polling, which leaves no watermark for the last checkpoint when all coordinators die. Watermarks in segments, which change the log's format. |
| A client's checkpoint | Only a condition, and only with `job_instance_id` | A commit notice, with which a reader could commit a staged segment. The checkpoint alone: a restored job has higher attempts but older state. |
| Lagging replicas | The floor is the commit that was current `gateway.max-staleness` ago. | The latest commit, which every replica lacks for a moment after each checkpoint. |
| Quota exceeded | Status 429 at once | The next replica, which lacks the shard's filters and would take that memory from the job |
| Limits on states | Per token, in the gateway. Its certificate may send only lookups. | In the certificate: storage nodes have no catalog. |
| Upgrades | An error only for a state with a field that the gateway's classes lack | Omitting that field; refusing all states, as an export does |

The price of notices: a gateway that reaches the storage nodes but no coordinator of a running job answers 503, and none can start without a leader.
See also [lookups-1](bugs/lookups-1-unbounded-staleness.md) and [lookups-2](bugs/lookups-2-missed-notice.md).

## What testing found

- 4 of the first 100 simulation seeds failed. A replica answered from a checkpoint before the attempt whose catalog had defined the lookup,
  so a state id did not exist there. The floor now includes that attempt.
- I expected most elastic checkpoints to be aligned. In a chaos run, 2,372 of 2,386 were not, so their offsets only bound a card's state.
  The check of real processes therefore also orders each card's answers by checkpoint; only the simulation compares them exactly.
  For the same reason, `min_checkpoint` takes one checkpoint per key.

## Cost

50,000 profiles per second in requests of 10, from 1,000 cards in memory and without workers. All processes shared four cores of an
overloaded machine, so these are single runs of 10 s, and their latencies mean nothing.

| CPU microseconds per key | `none` | `remote` |
|---|---|---|
| Gateway, HTTP and JSON | 7.0 | 6.0 |
| Gateway, main loop | 4.2 | 2.4 |
| Storage, lookup threads | 4.2 | 3.3 |
| Storage, main loops, with all their other work | 7.2 | 6.7 |

That is about half a core for the gateway, and a fifth of a core per storage node. Writing JSON had 116 of the gateway's 357 Java samples.

One run of `benchmarks/run lookups --sampled --scale 0.2 --rate 100000 --seconds 40` on an idle machine with 32 cores passed verification. The job's p99 was 162 ms with and without lookups
when no latency was injected, and **190 against 146 ms** with `remote`, which misses the limit of 10%. That build's summary omitted the lookups' own latency.

At 50,000 keys/s on an idle machine, one run each missed both latency targets. The gateway used 1.1 cores.

| Storage latency | Lookup p50; p99 (target), ms | p99 of the age, ms | The job's p99 with; without lookups, ms |
|---|---|---|---|
| `none` | 3.2; 9.7 (5) | 162 | 168; 172 |
| `remote` | 13.5; 29.2 (25) | 201 | 195; 202. Another run had 1.30 times its baseline. |

## Hedging

3,000 simulated requests of 10 keys under `remote`, with one latency draw per key and no time for HTTP:

| Hedge delay, of the job's | p50, ms | p99, ms | Repeated keys |
|---|---|---|---|
| **100%** | 11.8 | 24.1 | 1.5% |
| 90% | 11.8 | 22.2 | 7.3% |
| 80% | 11.8 | 55.9 | 11.2% |

At 80%, useless hedges exceed the budget of 10%. A gain of 2 ms is not worth being that close, so the target of 25 ms is marginal.

## The 99th percentile

Four causes, found by reading the path. The simulation sends 2,000 lookups of 10 keys per second, and pauses one storage node for 25 ms in each 500 ms.

| Change, each on top of the former | p99 with `none`, ms | With `remote`, ms |
|---|---|---|
| Before | 4.05 | 25.5 |
| The shortest hedge delay is 1 ms instead of 3 | 3.53 | 25.2 |
| A hedge goes to both other replicas while half of the budget is unused. 11% of the requests have a slow key under `remote`, so their p99 is the 92nd percentile of a hedge. | 2.86 | 23.9 |
| Only one lookup per 20 ms adjusts the hedge delay. Each slow key had raised it by 1.4%, and one pause has hundreds. | 1.90 | 23.8 |

The fourth is not simulated: storage nodes paused a gateway's connection for `node.poll-interval`, like a worker's. The load generator also parsed and stored answers on its socket thread.
With all but the sampling, one run of 40 s, with both cases side by side on 10 system cores each, had a p50 and p99 of 1.2 and **7.4 ms** with `none`, and 12.1 and **25.3 ms** with `remote`.
The gateway's own collections are no cause: two per second, of 1 to 3 ms.

## Open

The gateway drops expired entries, so a collection with many that storage has not yet reclaimed starts with empty pages. Storage could skip them if a query carried a watermark.
