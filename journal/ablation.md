# What each mechanism gains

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

- **Hedging** takes 29 ms off the median checkpoint and 20 ms off the median score.
- **Overlapping checkpoints** gain little while a checkpoint is shorter than the interval. The setting only serializes
  checkpoints: records of the next epoch still run while one drains, and that cannot be switched off.
- **The cache** saves only a quarter of the reads on this workload, whose cards are nearly uniform. Its real job is the
  write-back for hot keys, which works at any size. A small cache forces early checkpoints, which doubled the
  coordinators' CPU time.
- **A longer tick** showed no gain beyond the noise, so the default stays at 2 ms.

Not measured alone: prefetch on arrival, for which there is no switch.
