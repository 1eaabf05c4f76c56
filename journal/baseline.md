# The baseline

The tag `baseline` is commit `00fd3af9f91b904364a087ebbf307c65992d46a4`: the first whole version, with a leveled RocksDB
on each replica. Later versions are measured against it.

## Figures on `standard`

`benchmarks/run headline --distribution CHECKOUT --rate 50000 --seconds 60 --sampled`: 10 million preloaded cards,
reference conditions, two workers with two tasks each. An otherwise idle 32-core virtual machine (AMD EPYC family 25,
JDK 17) gave 20 cores to the cluster and 12 to Kafka and the checker. The two commits ran alternately, three times each,
with fresh seeds, and every run passed verification. The rate is near the most that the baseline sustains.

| | `baseline` | `045c031` (purpose-built store, batched engine) |
|---|---|---|
| Events/s | 50,000 | 50,000 |
| Events per CPU-second, all roles | 7,097 / 7,770 / 8,494 | 22,733 / 21,957 / 22,275 |
| Workers | 30,794 / 33,000 / 35,313 | 44,839 / 44,236 / 45,609 |
| Storage nodes | 9,533 / 10,532 / 11,644 | 51,889 / 49,073 / 48,587 |
| Coordinators | 289,342 / 288,186 / 281,883 | 414,789 / 397,710 / 420,034 |
| Kafka, not in the total | 97,670 / 103,574 / 105,792 | 112,531 / 103,669 / 113,881 |
| Remote reads per event | 1.96 | 2.04 |
| Remote writes per event | 3.91 to 3.93 | 3.79 to 3.81 |
| Latency p50, ms | 113 / 111 / 110 | 117 / 117 / 117 |
| Latency p99, ms | 211 / 179 / 171 | 178 / 179 / 178 |

With the whole cluster on 8 cores, the baseline saturated at 60,000 events/s and 8,400 events per CPU-second (one run).
Storage took 97 us per event there, twice the design's estimate: 40 for reads, 20 for memtable inserts and 28 for flushes
and compactions. The estimate had also assumed 2.8 writes per event; timers and merchant windows make it 3.6 to 3.9.

The baseline has defects that later commits fix, among them slow checkpoints on a backlog (`worker-cpu.md`) and those in
`code-review.md`, `simulation.md` and `chaos.md`. It is a reference for speed only.
