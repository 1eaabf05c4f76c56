# The headline against Flink

## Result

| Commit | Events per CPU-second | Flink beside it | Median over Flink's best |
|---|---|---|---|
| `6e9273a` | 37,600 to 38,100 | 21,700 to 25,300 | 1.49 |
| `bb5175f` | 47,400 to 48,400 | 21,800 to 24,800 | 1.92 |
| `9f84fc2`, release 0.1.0 | 45,600 to 51,000 | 24,400 to 26,000, on 8 cores | 1.87 |
| `58b1fff` | 39,500 to 40,600 | The same runs | 1.55 |

The goal of 2 is missed by 5.6 us per event. At `bb5175f` it was missed by 0.9 us: workers took 11.4 us against an estimate of 6, and storage nodes 8.9. `worker-cpu.md`,
`storage-cpu.md`, `storage-reads.md` and `run-copies.md` have the designs that were tried.

## Every run of the second release

The rows are in the order of the runs. The first nine shared one fresh 32-core virtual machine, and the last two another. In place of `--warm-up`, 96 GiB of
memory were written during the build. Keylane had 20 cores and Flink 8, unless stated. Every run with figures passed sampled verification, and Keylane's had no declined
checkpoint and no new attempt. None was repeated or discarded.

| Commit | Case | Seed | Events/s | Per CPU-second | Workers / storage / coordinators / Kafka, us per event | p50 / p99 / p99.9, ms | Checkpoint p50 / p99, ms | Efficiency trend |
|---|---|---|---|---|---|---|---|---|
| `9f84fc2` | `headline` | 64290924 | 299,989 | 45,587 | 12.1 / 9.3 / 0.5 / 2.7 | 163 / 237 / 262 | 66 / 99 | 0.88 |
| `58b1fff` | `headline` | 716468318 | 299,622 | 40,590 | 13.0 / 10.8 / 0.8 / 2.2 | 123 / 186 / 208 | 65 / 103 | 0.99 |
| | `flink-local/backlog` | 701793125 | 184,704 | 24,377 | Kafka 1.4 | | 795 / 1,341 | |
| `9f84fc2` | `headline` | 171454711 | 300,016 | 50,981 | 10.7 / 8.4 / 0.5 / 2.5 | 158 / 230 / 263 | 65 / 94 | 0.99 |
| `58b1fff` | `headline` | 698600461 | 300,401 | 40,226 | 13.1 / 10.9 / 0.8 / 2.3 | 124 / 188 / 214 | 66 / 109 | 0.85 |
| | `flink-local/backlog` | 390873046 | 197,668 | 25,975 | Kafka 1.3 | | 790 / 1,207 | |
| `9f84fc2` | `headline` | 149553528 | 299,885 | 48,569 | 11.2 / 8.9 / 0.5 / 2.5 | 161 / 232 / 312 | 66 / 98 | 0.97 |
| `58b1fff` | `headline` | 19056346 | 299,877 | 39,501 | 13.3 / 11.2 / 0.8 / 2.3 | 124 / 188 / 211 | 66 / 106 | 0.95 |
| | `flink-local/backlog` | 777949232 | Stopped | | | | | |
| `ac77006` | `hot-card`, 3 million cards | 506265539 | Stopped | | | | | |
| | `headline`, 500 tasks on 10 workers, 16 cores, 3 million cards, 45 s | 861368811 | 100,000 | 16,116 | 44.4 / 15.3 / 2.4 / 7.0 | 117 / 193 / 258 | 47 / 106 | 0.99 |

- Flink's third run reached the timeout of the whole series after 170 s. The other two took 190 and 195 s.
- `hot-card` reached its timeout of 120 s, which was too short, after the measured phase and before the verification ended. All 14,999,857 scores had
  arrived, the last at 64.7 s for 60.0 s of input. So the job probably fell behind, which the first release did not. The percentiles were lost.
- The virtual cores waited 152 s for the host during `hot-card`, 36 s during the run with 500 tasks, and at most 3.3 s in the others. So it is open whether `hot-card` has regressed.
- **Efficiency fell by 17% from the first release**, or 4.3 us per event: 2.0 in the workers, 2.0 in the storage nodes and 0.3 in the coordinators. The cause was not
  isolated. Candidates are the more frequent checkpoints of `checkpoint.interval=auto`, the compression of segments, and the store, which now reads 33 bytes per event
  from the disk where it read none. A run with `--set checkpoint.interval=100ms` would test the first.

## Every run of the first release

Each commit had a fresh 32-core virtual machine, and the rows are in the order of the runs. All passed sampled verification, and none was repeated
on the same commit for a better figure. Cases have 3 million cards, except those marked full and `in-flight/remote` (2 million).

The first access to a page is slow in a new virtual machine. So a throwaway program allocated and wrote up to 60 or 80 GiB during the build, and a
short run was discarded, in place of `--warm-up`. Wait is the total time that the virtual cores waited for the host during the whole run, preload included.

| Commit | Case | Seed | Events/s | Per CPU-second | p50 / p99 / p99.9, ms | Checkpoint p50 / p99, ms | Wait, s | Note |
|---|---|---|---|---|---|---|---|---|
| `01ce9f4` | `headline`, 12 s | 154358765 | 300,105 | 47,213 | 171 / 245 / 266 | 61 / 103 | 0.8 | Discarded warm-up |
| | `in-flight/fixed-50ms`, 10 million events | 849686429 | 637,515 | 44,137 | | 186 / 318 | 10.4 | Median of 9,321 reads in flight; watermark p99 402 ms |
| | `in-flight/fixed-50ms-1s`, likewise | 767539429 | 583,838 | 49,857 | | 199 / 335 | 0.2 | 10,920; 12,348 ms, not explained |
| | `in-flight/remote` | 460422537 | 225,959 | 17,201 | | 155 / 274 | 3.3 | 24,621; 302 ms |
| | `in-flight/remote-1s` | 555388494 | 141,843 | 19,947 | | 92 / 235 | 1.9 | 263; 772 ms |
| | `hot-card` | 644804583 | 250,400 | 59,807 | 213 / 507 / 571 | 72 / 111 | 1.9 | Other cards' p99 410 ms |
| | `hot-merchant` | 922488301 | 250,143 | 50,215 | 151 / 224 / 256 | 57 / 90 | 0.6 | |
| | `dependent-reads` | 717404089 | 124,857 | 36,769 | 209 / 433 / 469 | 95 / 144 | 1.9 | Other cards' p99 350 ms |
| | `latency` | 886816521 | 99,999 | 20,922 | 63 / 87 / 161 | 34 / 46 | 2.6 | |
| | `peak/500k` | 356728952 | 500,051 | 48,138 | 204 / 315 / 405 | 83 / 133 | 4.5 | |
| `bb5175f` | `headline`, 12 s | 217970992 | 300,520 | 41,728 | 176 / 257 / 290 | 63 / 106 | 15.2 | Discarded warm-up |
| | `in-flight/remote` | 483640507 | 248,228 | 18,425 | | 138 / 264 | 0.6 | 18,926; 285 ms |
| | `in-flight/fixed-50ms`, 10 million events | 578536123 | 681,493 | 48,602 | | 173 / 309 | 0.2 | 8,216; 502 ms |
| | `headline`, full | 598800179 | 300,046 | 47,365 | 161 / 234 / 262 | 65 / 100 | 1.7 | Efficiency trend 0.84 |
| | `flink-local/backlog`, full | 920786491 | 288,378 | 21,846 | | 550 / 797 | 3.7 | |
| | `headline`, full | 927795894 | 300,020 | 47,520 | 161 / 231 / 253 | 66 / 98 | 14.1 | 0.89 |
| | `flink-local/backlog`, full | 890226994 | 303,492 | 22,318 | | 553 / 778 | 1.0 | |
| | `headline`, full | 728173633 | 300,085 | 48,410 | 160 / 231 / 256 | 65 / 93 | 2.2 | 0.89 |
| | `flink-local/backlog`, full | 392456285 | 329,579 | 24,777 | | 493 / 932 | 0.6 | |
| `9e817ac` | `headline`, 8 s | 336265893 | 300,498 | 40,659 | 182 / 270 / 315 | 60 / 94 | 15.8 | Discarded warm-up |
| | `in-flight/fixed-50ms`, full | 36294783 | 568,985 | 38,625 | | 190 / 290 | 119.4 | 9,068; up to 400 ms |
| | `in-flight/remote` | 330565110 | 232,492 | 17,021 | | 143 / 239 | 16.3 | 17,255; up to 350 ms |
| | `hot-card --rate 125000` | 431869400 | 124,985 | 43,975 | 145 / 221 / 374 | 50 / 83 | 14.2 | |
| | `storage-killed`, 40 s | 248567695 | 210,056 | 45,379 | 154 / 225 / 248 | 59 / 93 | 48.8 | Window p99 223 ms |
| | `storage-slow`, 40 s | 909844351 | 209,655 | 42,667 | 202 / 299 / 318 | 115 / 170 | 40.9 | 295 ms |
| | `worker-killed`, 40 s | 296155865 | 210,108 | | 157 / 974 / 1,272 | 56 / 139 | 9.3 | 1,059 ms; two new attempts |
| | `timer-burst` | 134070324 | 200,048 | 33,813 | 157 / 241 / 267 | 49 / 94 | 18.7 | 248 ms |
| | `hot-neighbors/no-hot-key`, 30 s | 41873 | 300,178 | 45,751 | 171 / 251 / 289 | 66 / 104 | 2.5 | |
| | `hot-neighbors/fixed`, 30 s | 41873 | 300,136 | 48,746 | 164 / 335 / 495 | 63 / 142 | 0.4 | One checkpoint of 342 ms |
| | `hot-neighbors/moving`, 30 s | 41873 | 300,292 | 50,753 | 164 / 257 / 366 | 63 / 102 | 0.2 | |

Before `9e817ac`, the watermark figure covered about two minutes, and so included the preload. Between the first two commits, `281792d` lowered
`worker.pending-record-buffer`. Not run: `backlog`, the other `peak` rates, `in-flight/timers`, two tasks per worker, `flink-local/latency` and `flink-remote`.

## What the misses show

No cause below was confirmed with a profile.

| Miss | Observation |
|---|---|
| `storage-slow` | The p99 of each second stayed at 219 to 251 ms for 5 s after the fault, then rose to 290 to 319 ms for the remaining 23 s. The run's median checkpoint was 115 ms instead of 59. So the cause is persistent, and no single stall. An earlier commit stayed under 240 ms (`latency.md`). The runner's `recovery_seconds=2` counts only the first good seconds. |
| `worker-killed` | The p99 of each second from the kill: 1,028, 1,310, 315, 252, 222, 234, 239, 245, 223, 499, 553, 220 ms. The second rise matches the handover to the restarted worker. |
| `hot-card` at 200,000 events/s | The key's p99 of each second varied from 219 to 667 ms without a trend, so no backlog grows. Checkpoints stayed short. |
| `dependent-reads` | The other cards' p99 of each second was 219 to 456 ms. The median checkpoint was 95 ms, against 50 for `hot-card` at the same rate. |
| `hot-neighbors/fixed` | One second had a p99 of 510 ms. `latency.md` describes a similar single stall in most runs. |

## Earlier runs that were not usable

| Run | Result | Why |
|---|---|---|
| Flink, 8 cores of a busy machine | 17,600 events per CPU-second | Other load; it would have flattered the ratio |
| 300,000 events/s on a busy machine, six tasks | 35,800, p99 457 ms | A spike at each window boundary and full collections, both addressed in `worker-cpu.md` |
| The same after that, eight tasks | Fell behind; 28,500 | The next run on that machine showed 35% steal time |
| 200,000 events/s on that machine, with full verification | 24,700, p99 444 ms | Shared host; the cause was not isolated |
| Two clusters at once on 32 cores and one disk, 300,000 events/s each, with eight and four tasks | Both fell behind; 32,400 and 31,600 | 12 cores each were nearly saturated, and both stalled in the same seconds, probably on the disk |

The last row was a wrong guess: running two scenarios side by side to save time made most of their tail latencies
meaningless. They need runs of their own.

Overload feeds itself. Once reads queue, up to 32,000 records per task are pending, young collections take 100 ms instead of
15, and the records are cold when they run. A pending budget that follows the measured read latency might prevent that.

## Scenarios of the first release

[Benchmarks](../benchmarks/README.md#scenarios) defines the loads. Each figure is from one run with **3 million cards**, unless stated. The
commits are `01ce9f4` (A), `bb5175f` (B) and `9e817ac` (C). In runs marked \*, the virtual cores waited a total of more than 10 s for the host.

| Scenario | Commit | Result | Target | |
|---|---|---|---|---|
| `latency`: 100,000 events/s with the [settings for low latency](../docs/internals/worker.md#latency) | A | p50 63 ms, p99 87 ms, p99.9 161 ms; 20,900 events per CPU-second | p99 100 ms, p99.9 250 ms | met |
| Its windows and expired holds | A | At most 742 and 729 ms | 1 s | met |
| `peak/500k` | A | Keeps up; p99 315 ms; 48,100 events per CPU-second | | |
| `hot-card`, 100,000 events/s on the key for 60 s | C\* | p99 221 ms, p99.9 374 ms | p99 250 ms | met |
| `hot-card`, 200,000 events/s on the key for 60 s | A | Keeps up; p50 213 ms, p99 507 ms | p99 250 ms | **missed** |
| `hot-merchant`, 200,000 events/s on the key for 60 s | A | p99 224 ms, p99.9 256 ms | p99 250 ms | met |
| `hot-neighbors/fixed`, 30 s | C | p99 317 to 323 ms against 250 ms: 1.27 to 1.29 times | 1.2 times | **missed** |
| `hot-neighbors/moving`, 30 s | C | p99 258 to 263 ms: 1.03 to 1.05 times | 1.2 times | met |
| `dependent-reads`, 100,000 events/s on the key | A | Keeps up; other cards' p99 350 ms, and 433 ms in its task | 250 ms | **missed** |
| `timer-burst` | C\* | 5 million timers fire within 15.3 s; score p99 248 ms in the first 10 s; old generation at most 960 MiB | p99 1 s, bounded memory | met |
| `storage-killed`, 210,000 events/s for 40 s | C\* | p99 223 ms in the next 10 s | 250 ms | met |
| `storage-slow`, likewise | C\* | p99 295 ms in the next 10 s, and about 300 ms from then on | 250 ms | **missed** |
| `worker-killed`, likewise | C | Output gap 1.3 s; p99 back under 250 ms after 4 s, but about 550 ms for 2 s more, 9 s after the kill | 10 s | first recovery met |

- The peak is between 300,000 and 500,000 events/s; no rate in between was measured. The fault runs use 70% of 300,000.
- The miss of `hot-neighbors/fixed` comes from one second with a p99 of 510 ms. The cards of all tasks had a p99 of 335 ms, so the hot key's neighbors were no slower than the rest.
- The highest rate at which a key with dependent reads leaves the other keys under 250 ms was not measured. It is below 100,000 events/s.
- Flink's latency was not measured beside these runs. [Its page](../benchmarks/flink-peer/README.md#measurements) reports a p99 of 972 ms at 100,000 events/s.

### Checkpoints with many reads in flight

These are backlogs. The target is a p99 of 300 ms for checkpoints and for watermarks, with 10,000 reads in flight per task. **Checkpoints meet it
at C, and watermarks miss it.** Under `fixed:50ms`, only the peak reaches 10,000 reads.

| Scenario | Commit | Cards, millions | Events/s | Reads in flight per task, median / peak | Checkpoint p99, ms | Watermark p99, ms |
|---|---|---|---|---|---|---|
| `in-flight/remote` | B | 2 | 248,000 | 18,900 / 32,768 | 264 | 285 |
| | C\* | 2 | 232,000 | 17,300 / 32,768 | 239 | Up to 350 |
| `in-flight/fixed-50ms` | B | 3 | 681,000 | 8,200 / 19,300 | 309 | 502 |
| | C\* | 10 | 569,000 | 9,100 / 19,100 | 290 | Up to 400 |

The watermark figures of B include the preload, and those of C are the upper bounds of histogram buckets. They include the firing of the
watermark's timers, and reach 600 ms in most runs at a fixed rate. At A, which had a larger `worker.pending-record-buffer`, the throughput with 100 ms checkpoints was 1.59
(`remote`) and 1.09 times (`fixed:50ms`) that with 1 s checkpoints. The target is 0.9.

## What the adaptive interval costs

One run each at ac77006, on another idle machine: 44,696 events per CPU-second with `auto` (p99 172 ms), and 48,354 with 100 ms (p99 215 ms).
So the interval costs about 8%, half of the loss against the release; the rest is not isolated. `CheckpointInterval.BUDGET_NANOS` leaves 80 ms
of the p99 unused on one machine. It was not raised, because that also lengthens the interval on separate machines, which have no margin.
`hot-card` kept up there and verified, with a p99 of 263 ms.
