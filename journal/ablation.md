# What each mechanism gains

Commit `8dea958`, seed 6254, one run each with sampled verification, which all passed. The cluster had 10 cores and Kafka and the checker 6. The
machine's other 16 cores were overloaded by builds and tests, so tail latencies and CPU differences under about 10% mean little.

## At a fixed rate

`benchmarks/run headline ablation/no-hedging ablation/no-overlap ablation/small-cache --scale 0.15 --sampled`: 1.5 million cards at 116,000 events/s for 26 s.

| Variant | Checkpoint p50 / p99, ms | Score p50 / p99, ms | Reads per event | Events per CPU-second |
|---|---|---|---|---|
| Default | 47 / 70 | 137 / 207 | 1.55 | 28,742 |
| `worker.hedging=false` | 81 / 124 | 172 / 247 | 1.55 | 29,267 |
| `checkpoint.max-in-progress=1` | 49 / 78 | 143 / 241 | 1.55 | 27,472 |
| `worker.state-cache=4MiB` | 38 / 112 | 165 / 296 | 2.46 | 22,700 |

- **Hedging** takes 34 ms off the median checkpoint and 35 ms off the median score, for 0.07 more reads per event.
- **Overlapping checkpoints** gain little while a checkpoint is shorter than the interval. The setting only serializes
  checkpoints: records of the next epoch still run while one drains, and that cannot be switched off.
- **The cache** saves 37% of the reads and 21% of the CPU time, compared with one of 4 MiB. The write-back for hot keys works at any size and has no
  switch, so its gain was not measured alone. A small cache forces early checkpoints, which doubled the coordinators' CPU time.

## On a small backlog, with cold caches

| Case | Events | Events/s, from the start to the last score | Checkpoint p50 / p99, ms |
|---|---|---|---|
| `ablation/prefetch` | 100,000 | 51,256 | 23 / 275 |
| `ablation/no-prefetch` | 100,000 | 2,031 | 190 / 338 |
| `ablation/one-read`: one read in flight per task | 10,000 | 213 | 14 / 38,002 |

**Prefetch** gains a factor of 25, because the hot key otherwise waits for each cold read in turn. That is a lower bound: with prefetch the run takes 2 s,
start included. `ablation/one-read` also has fewer cards. `ablation/other-partitioner` was not run.

## Against the baseline

These runs were **not alternated**. The current runner cannot drive the tag `baseline`: its one attempt failed, because that build creates no
`monitor.token`. The baseline's figures are those of `baseline.md`.

| At 50,000 events/s | Machine | Cards | Events per CPU-second | Workers | Storage nodes | p50 / p99, ms |
|---|---|---|---|---|---|---|
| `baseline`, 60 s, three runs, four tasks | Idle | 10 million | 7,097 to 8,494 | 30,794 to 35,313 | 9,533 to 11,644 | 110 to 113 / 171 to 211 |
| `8dea958`, 30 s, one run, eight tasks | Busy | 3 million | 20,258 | 39,283 | 51,632 | 125 / 191 |

That rate is near the baseline's limit. On the idle machine, the current version sustains 500,000 events/s with 3 million cards, at 48,100 per CPU-second (`headline.md`).

## An earlier version

`standard` with 3 million cards at 100,000 events/s, 100 ms checkpoints, `remote` latency. The cluster ran on one 8-core
virtual machine and Kafka on another. Each row is one run, on one of two such pairs of machines, and the output was counted
but not verified. CPU figures of identical runs differ by 10% or more there, and p99 is dominated by the machines' noise.

| Variant | Checkpoint p50 / p90, ms | Score p50 / p99, ms | Reads per event | Events per CPU-second |
|---|---|---|---|---|
| Default | 48 / 62 | 161 / 290 | 1.9 | 23,700 |
| `worker.hedging=false` | 77 / 91 | 181 / 259 | | 25,600 |
| `checkpoint.max-in-progress=1` | 66 / 95 | 169 / 285 | | 23,500 |
| `worker.state-cache=4MiB` | 42 / 61 | 173 / 499 | 2.56 | 23,500 |
| `storage.latency-tick=4ms`, `worker.prefetch-window=20ms` | 50 / 62 | 173 / 296 | | 25,900 |
| `worker.max-reads-in-flight=1`, 2,000 cards at 20,000 events/s | None completed in 20 s | 222 of 199,991 scores | | |

A longer tick showed no gain beyond the noise, so the default stays at 2 ms.
