# The headline against Flink

## Result

| Commit | Events per CPU-second | Flink beside it | Median over Flink's best |
|---|---|---|---|
| `6e9273a` | 37,600 to 38,100 | 21,700 to 25,300 | 1.49 |
| `bb5175f` | 47,400 to 48,400 | 21,800 to 24,800 | 1.92 |

The goal of 2 is missed by 0.9 us per event. Workers take 11.4 us against an estimate of 6, and storage nodes 8.9. `worker-cpu.md`,
`storage-cpu.md`, `storage-reads.md` and `run-copies.md` have the designs that were tried.

## Every run of the final table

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
