# Broadcast state

## Problem

On 0.3.0, a user changed rules by copying each one to 256 keys. A replay changed 13 of 95,769 decisions, and waiting for the watermark to prevent that
doubled the latency. Flink's broadcast state and Kafka Streams' `GlobalKTable` apply an update whenever it arrives, so they have the same defect.

The targets: the same decisions after a replay, crash or rescale; a change within 1 s; a million entries once per worker; under 5% of CPU time for a lookup per payment.

## Options

Only the first and the last were built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Rules as keyed records | See above |
| Apply updates at a barrier | A recovery draws other barriers, and elastic workers have none in common. |
| Versions by time, in a reserved shard, dropped behind the watermark | Independent of the topic's settings. But exports, restores, erasures and shard moves would all have to know that shard, and with elastic checkpoints no worker's commit covers it for the others. The watermark depends on timing, so a late payment's result would too. |
| **Versions by time, with the source as the only durable copy** | No new message, format or checkpoint field. Both checkpoint modes, local recovery and chained operators needed no code. It requires settings of the topic, and each start reads all of it. |

## Decision

A read is a function of the log and a time. An update activates at its append time plus 750 ms.

- **Completeness.** Every 100 ms, each worker requests the end offsets. When it has read up to them, no unread record activates before the time of the request plus the delay,
  less 250 ms for the skew of the clocks. Current payments are thus about 300 ms inside the complete range, and never wait for an idle topic. Producers' timestamps give no such bound, so
  the topic needs `LogAppendTime`.
- **The wait is an outstanding read** of the invocation, and not a pause of the source. That also covers timers, chained operators and replayed exchange logs.
- **The worker joins after the load,** so no checkpoint waits for it. A million entries took 3.4 s on a busy machine, and 157 bytes each with 13-character keys and `Long` values.
- **Compaction** removes only records whose successor is older than `min.compaction.lag.ms`, so reads within that lag are exact. The worker drops versions by the same rule.
- **Three reads are refused** instead of answered: one before that history; one over 2 s ahead of the clock, whose wait would time out the checkpoint; and one of a key whose
  last record is invalid and old enough to have replaced the valid one. Using the newest rules instead would be a silent difference between runs. A refusal does depend on the clock, so a
  replay can answer a read that was refused, or the reverse. Two answers never differ.

## Wrong guesses

- The first decoder ignored only exceptions that declare an invalid record, as sources do, and retried the others. The example's first rule that failed in its record's constructor then stopped
  all payments for good: no later record could be reached. Now any exception makes a record invalid, except that of a `SerdeFormat`, which may call a registry and has its own predicate.
- "An invalid record changes nothing" is not true of a compacted topic: Kafka keeps it and removes the valid one. A restarted worker would have lacked a rule that the others had. Hence the third refusal.

## Checks

`BroadcastSimulationTest` compares each decision with a replay, under kills, pauses, rescales, stalled and failed readers, skew, added partitions and compaction. Seeds 0 to 599 pass.

| Planted bug | Failed seeds of 24 |
|---|---|
| The time advances before the end offsets are reached | 19 |
| No allowance for skew | 5 |
| `readAll` keeps its map after an update | 23 |
| Versions are in order of arrival | 10 |

`keylane chaos --rules --rate 1000` passed three runs, with 78,650 decisions in each of two destinations: seed 11 (90 s, aligned), 21 (180 s, elastic) and 22 (180 s, transactions, mostly broker faults).
By hand on a local cluster, a job outside the checkout followed an added partition, waited for open transactions, and ignored an aborted one. Kafka's real cleaner was not tested, since the lag is at least an hour.

## Measurements

`benchmarks/run rule-updates --parallel 2 --sampled --scale 0.3 --rate 300000 --seconds 45`, three times with fresh seeds, on an idle AMD EPYC machine with 32 cores. The two cases ran side by side and
swapped cores in the second run. Each payment reads a blocklist of 999,768 cards, and all runs passed their verification. The full-size case, with 10 million cards instead of 3, was not run.

| | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Events per CPU-second, baseline | 35,737 | 38,647 | 38,680 | |
| With the blocklist | 35,784 | 36,952 | 38,292 | |
| Ratio | 1.00 | 0.956 | 0.990 | Over 0.95 |
| Ratio of the workers alone | 0.98 | 0.93 | 0.97 | |
| p99 of the scores, baseline and blocklist, ms | 242, 1,150 | 222, 217 | 236, 231 | |
| From sending an update to the time of the first read that has it, p99, ms | 770 | 762 | 769 | 1,000 |
| To the publication of that read's result, p99, ms | 1,155 | 1,013 | 1,114 | |
| One worker's load, s | 1.6 | 1.4 | 2.0 | |

The cause of the first run's p99 was not found. It was the first on a new virtual machine, without `--warm-up`, and its producer lagged by up to 825 ms.

## Limits

These are the limits of 0.4.0. `bugs/broadcast-*.md` describe the later fixes.

- No checkpoint names the topic or file. Running workers exit if the topic is replaced, but new ones accept its replacement, as they accept new code.
- A broker that stalls for over 250 ms between assigning a time and appending the record acts like a wrong clock.
- A file is read once per worker process.
