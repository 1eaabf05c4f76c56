# The headline against Flink

## Result

| Commit | Events per CPU-second | Flink beside it | Median over Flink's best |
|---|---|---|---|
| `6e9273a` | 37,600 to 38,100 | 21,700 to 25,300 | 1.49 |
| `bb5175f` | 47,400 to 48,400 | 21,800 to 24,800 | 1.92 |
| `9f84fc2`, release 0.1.0 | 45,600 to 51,000 | 24,400 to 26,000, on 8 cores | 1.87 |
| `58b1fff` | 39,500 to 40,600 | The same runs | 1.55 |
| `9f84fc2`, one run | 52,800 | 22,800 to 27,000, on 8 cores | 1.96 |
| `b9044af` | 38,900 to 42,200 | The same runs | 1.47 |

The goal of 2 is missed by 6.6 us per event. At `bb5175f` it was missed by 0.9 us: workers took 11.4 us against an estimate of 6, and storage nodes 8.9. `worker-cpu.md`,
`storage-cpu.md`, `storage-reads.md` and `run-copies.md` have the designs that were tried.

## Where the time went since release 0.1.0

From `threads.csv` of full headline runs, in us per event. The first two columns ran on one host with a checkpoint interval of 100 ms. The virtual cores waited
30 s for the host during the second, so it may be too high. The third is the median run on another host, where `auto` averaged 69 ms.

| Threads | `9f84fc2` | `faa6251` | `b9044af` |
|---|---|---|---|
| Worker: tasks | 9.53 | 10.91 | 9.97 |
| Worker: main loop | 0.79 | 2.14 | 2.06 |
| Worker: output | 0.33 | 0.69 | 0.67 |
| Storage: reads | 3.26 | 3.89 | 3.78 |
| Storage: main loop | 1.67 | 2.90 | 2.28 |
| Storage: apply | 0.94 | 1.12 | 1.13 |
| Storage: flush | 0.81 | 0.92 | 0.95 |
| Storage: runs | 0.56 | 0.57 | 0.86 |
| Coordinators | 0.49 | 0.65 | 0.78 |
| All, with the other threads | 20.4 | 26.5 | 25.2 |

The guess that the interval explains half of the loss did not hold here: at 100 ms the loss was 23%. The largest part is user time in the two main loops.
Compression of segments is the suspect; no run without it was made.

## Every run from `6c0b491` to `b9044af`

Each commit had a fresh 32-core virtual machine, in which 96 GiB or more were written during the build. Every run with figures passed sampled verification.
Cases have 3 million cards unless marked full; those with wide reads have 2 million. `fixed-50ms` has 10 million events. Wait is the time that the virtual cores waited for the host.
At the last two commits, a run's preload overlapped the previous run's verification. For backlogs, the note has the median of the reads in flight and the watermarks' p99.

| Commit | Case | Seed | Events/s | Per CPU-second | p50 / p99 / p99.9, ms | Checkpoint p99, ms | Wait, s | Note |
|---|---|---|---|---|---|---|---|---|
| `6c0b491` | `in-flight/remote` | 619052189 | 125,239 | 14,337 | | 201 | 9 for both | 56; 3,000 ms |
| | `in-flight/remote-1s` | 619052189 | 140,669 | 17,653 | | 183 | | 45; 3,000 ms |
| | `in-flight/fixed-50ms` | 862007121 | 572,820 | 38,248 | | 381 | 9 for both | 9,565; 1,000 ms |
| | `in-flight/fixed-50ms-1s` | 862007121 | 434,347 | 41,662 | | 394 | | 4,881; 1,000 ms |
| | `dependent-reads`, 30 s | 896301678 | 122,857 | 31,182 | 128 / 182 / 196 | 108 | 0 | Other cards' p99 176 ms |
| | `storage-slow`, 36 s | 687447726 | 209,963 | 32,326 | 188 / 266 / 306 | 211 | 1 | Window p99 285 ms |
| | `worker-killed`, 36 s | 243298519 | 209,287 | | 121 / 1,143 / 1,394 | 202 | 0 | Gap 1.3 s; 618 ms in the eleventh second |
| | `timer-burst` | 356670698 | 199,964 | 24,612 | 126 / 198 / 239 | 113 | 1 | Window p99 206 ms |
| `faa6251` | `headline`, 40 s | 894344577 | 286,375 | 34,991 | 126 / 191 / 220 | 106 | 8 | Parallel collector: workers 15.6 us |
| | The same with G1 | 276471698 | 296,952 | 37,312 | 126 / 191 / 224 | 109 | 1 | 15.1 us |
| | The same without concurrent refinement | 290418642 | 297,136 | 37,632 | 125 / 188 / 210 | 106 | 2 | 14.8 us |
| | `headline`, full, of `9f84fc2` | 2967156 | 299,921 | 49,068 | 159 / 237 / 288 | 100 | 3 | |
| | `headline`, full, 100 ms interval | 115962210 | 299,984 | 37,745 | 179 / 261 / 300 | 122 | 30 | |
| | `hot-merchant`, 30 s | 34713342 | 249,698 | 36,149 | 122 / 192 / 228 | 100 | 23 | Timers within 810 ms |
| `8063d67` | `storage-slow`, 30 s | 363543754 | 211,815 | 28,241 | 112 / 269 / 324 | 157 | 5 | Window p99 246 ms |
| | `in-flight/remote` | 878346454 | 218,532 | 12,431 | | 360 | 1 | 24,450; 400 ms. G1's refinement took 5 us per event. |
| | `in-flight/fixed-50ms` | 647711195 | 545,413 | 34,388 | | 526 | 0 | 7,840; 350 ms |
| | `hot-card`, 40 s | 668981669 | 238,728 | 37,487 | 1,284 / 2,683 / 2,716 | 139 | 0 | Fell behind |
| | `in-flight/fixed-50ms`, drain time 50 ms | 313557192 | 630,821 | 42,159 | | 371 | 0 | 8,276; 350 ms |
| | `headline`, full | 619999926 | 298,603 | 37,716 | 115 / 209 / 247 | 126 | 0 | |
| `c2f488c` | `latency`, 30 s | 693739957 | 99,996 | 18,961 | 64 / 96 / 152 | 66 | 1 | |
| | 500 tasks, 45 s | 302111650 | 99,997 | 17,709 | 119 / 202 / 282 | 99 | 1 | Workers 38.7 us |
| | `in-flight/timers`, 30 s | 367125343 | 302,077 | 34,311 | 178 / 255 / 316 | 182 | 2 | Timers within 748 ms |
| `a49a157` | `in-flight/remote` | 820944638 | 272,189 | 16,557 | | 292 | 0 | 24,373; 300 ms |
| | `in-flight/wide-50ms` | 748913117 | 183,670 | 17,924 | | 339 | 0 | 32,768; 300 ms |
| | `hot-card`, 25 s | 399066582 | 259,205 | 50,633 | 151 / 256 / 300 | 101 | 0 | One task thread was 94% busy |
| | `headline`, full | 247851077 | 297,108 | 36,190 | 112 / 224 / 298 | 112 | 1 | The interval oscillated, with a mean of 33 ms |
| `84ae9c1` | `peak/400k`, 30 s | 524167212 | 412,063 | 33,871 | 153 / 2,159 / 2,292 | 346 | 214 | |
| | `ablation/other-partitioner`, 30 s | 353415487 | 297,084 | 27,191 | 208 / 381 / 465 | 212 | 322 | |
| | `scale-model/flink-local`, 41,472 cards | 833872115 | Stopped | | | | 30 | 37 of 83 million preload events in 560 s, beside other load |
| `df64847` | `storage-killed`, 30 s | 461149927 | 204,689 | 28,783 | 108 / 213 / 278 | 100 | 19 | Window p99 257 ms |
| | `in-flight/wide-50ms` | 693352055 | 160,848 | 14,793 | | 274 | 20 | 30,658; 250 ms |
| | `in-flight/fixed-50ms` | 471082915 | 676,639 | 42,201 | | 369 | 2 | 9,749; 600 ms |
| | `hot-card`, 25 s | 750240098 | 224,185 | 38,710 | 139 / 285 / 302 | 98 | 3 | |
| | `hot-neighbors/no-hot-key`, 30 s | 241086422 | 297,802 | 35,375 | 111 / 161 / 181 | 98 | 3 | |
| | `hot-neighbors/fixed`, 30 s | 948037252 | 295,227 | 36,422 | 113 / 170 / 184 | 91 | 1 | Neighbors' p99 169 ms |
| | `hot-neighbors/moving`, 30 s | 987757989 | 299,222 | 34,256 | 111 / 171 / 265 | 97 | 3 | 171 ms |
| | `headline`, full | 660673670 | 296,672 | 33,522 | 136 / 205 / 228 | 98 | 14 | Reads took 5.1 us; `5769503` undid the cause |
| `24a7a87` | `headline`, 30 s, no storage latency | 41438218 | 300,023 | 39,896 | 79 / 132 / 154 | 52 | 1 | |
| | `storage-slow`, 30 s | 243322274 | 125,832 | 26,573 | 106 / 13,091 / 13,238 | 342 | 3 | Window p99 152 ms; then a stall of 13 s |
| | `worker-killed`, 36 s | 342342709 | 72,216 | | 56,361 / 61,473 / 61,702 | 516 | 96 | A stall of 54 s |
| | `peak/400k`, 30 s | 332816809 | 404,830 | 36,332 | 162 / 884 / 948 | 344 | 104 | |
| | `peak/500k`, 30 s | 334558240 | 501,695 | 39,405 | 613 / 1,531 / 1,575 | 406 | 141 | |
| | `ablation/other-partitioner`, 30 s | 987317224 | 310,605 | 39,338 | 110 / 206 / 230 | 111 | 39 | |
| | `scale-model/flink-local`, 10,368 cards | 676055213 | 24,542 | 5,985 | | 13,319 | 15 for all three | The next two ran meanwhile, on other cores but the same disk |
| | `scale-model/unlimited`, likewise, 60 s | 449101269 | 100,485 | 28,870 | 92 / 171 / 244 | 64 | | |
| | `scale-model/2-percent`, likewise | 729658266 | Stopped | | | | | Timeout of 250 s; its 17 MB per node were below the store's smallest budgets |
| `ccd2391` | `in-flight/remote-1s` | 128710792 | 215,714 | 18,215 | | 188 | 11 for all six | 8,418; 250 ms |
| | `in-flight/remote` | 948351655 | 273,599 | 16,681 | | 204 | | 12,980; 200 ms |
| | `in-flight/wide-50ms` | 301299240 | 165,196 | 17,982 | | 287 | | 30,954; 200 ms |
| | `in-flight/wide-50ms-1s` | 620885774 | 126,615 | 19,738 | | 274 | | 23,896; 300 ms |
| | `storage-slow`, 30 s | 169891869 | 204,551 | 35,850 | 101 / 144 / 160 | 92 | | Window p99 145 ms |
| | `worker-killed`, 36 s | 434857884 | 213,962 | | 122 / 616 / 850 | 135 | | Gap 0.8 s; 512 ms in the tenth second |
| `b9044af` | `headline`, full | 20628547 | 299,902 | 38,897 | 130 / 190 / 213 | 97 | 13 for three | |
| | `hot-card` | 666537043 | 252,943 | 52,212 | 150 / 698 / 827 | 118 | | Other cards' p99 306 ms |
| | `flink-local/backlog`, full | 338053894 | 204,451 | 26,997 | | 1,126 | | |
| | `headline`, full | 688630223 | 300,334 | 39,745 | 139 / 204 / 231 | 97 | 4 for four | |
| | `hot-card` | 23855913 | 246,068 | 47,753 | 160 / 573 / 623 | 113 | | 380 ms |
| | `flink-local/backlog`, full | 456899724 | 174,247 | 22,840 | | 1,385 | | |
| | `headline`, full, of `9f84fc2` | 568307812 | 299,930 | 52,815 | 156 / 225 / 260 | 97 | | |
| | `headline`, full | 213257490 | 299,907 | 42,174 | 127 / 191 / 214 | 96 | 37 for four | |
| | `hot-card` | 38153833 | 262,446 | 46,845 | 124 / 773 / 883 | 177 | | 453 ms |
| | `flink-local/backlog`, full | 698040124 | 188,504 | 25,062 | | 1,490 | | |
| | 500 tasks, 45 s | 364399644 | 100,068 | 13,157 | 89 / 173 / 298 | 115 | | Workers 52.8 us |

- **`hot-card`** had one new attempt in each of the last three runs, probably a rebalancing, and two seconds of 520 to 840 ms at about 31 s. Two runs also took
  10 s to work off their start. Afterwards nearly every second was under 250 ms. The runs of 25 s ended before that attempt, and so hid it.
- **500 tasks** cost 14 us more per event than at `c2f488c`. The mean interval was 32 ms, and the p50 fell by 30 ms, so the interval is the suspect.
- **The two stalls** at `24a7a87` delayed the checker's producer just as long, which points to the broker or the machine's disk. The cause was not confirmed, and the logs were not kept.
- **Flink's 5,985** may be too low, because a thrashing Keylane cluster shared its disk.
- Not run: `large-state`, `baseline` (see `baseline.md` for its figures), and the rate above which `dependent-reads` delays other keys.

## Runs at `58b1fff` and `ac77006`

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

## The hot card at the required rate

`hot-card --rate 125000` at `f5f59768`, with 3 million cards on an idle 32-core machine, seed 349336577, one verified run: p50 115, p99 170 and p99.9 185 ms;
49,056 events per CPU-second; a watermark p99 of at most 1,000 ms.

## Release 0.2.0 on separate machines

[Many hosts](../benchmarks/README.md#many-hosts) has the commands. Nodes have their default settings apart from `storage.latency=remote` and
`worker.tasks=10`, use TLS, and are in three zones. Kafka has three replicas, no TLS, and the [recommended settings](../docs/operations/deployment.md#kafka).

The machines are virtual, on shared hosts, with AMD EPYC cores, 4 GB per core, one 24 GB disk and JDK 17. Their speed varies by up to a factor of 2.
Traffic passes through tunnels that use the machines' own cores: a round trip takes 2 to 6 ms, and a connection carries about 55 MB/s. All use CUBIC
with `tcp_slow_start_after_idle=0`. One card and one merchant each have 5% of the traffic. Each figure is from one run, which passed verification unless nodes died.
[production-conditions.md](production-conditions.md) has the build of each run, the latency budget and what each change gained.

| Cluster | Events/s | Cards | Workers | Storage nodes | Coordinators | Brokers | Load hosts |
|---|---|---|---|---|---|---|---|
| One eighth | 250,000 | 50 million | 6 x 4 cores | 6 x 4 | 3 x 2 | 6 x 4 | 2 x 4 |
| Large state | 100,000 | 62,208 | 3 x 4 | 3 x 4 | 3 x 2 | 6 x 2 | 1 x 4 |
| Full size | 2 million | 400 million | 50 x 4 | 48 x 4 | 3 x 2 | 36 x 4 | 10 x 4 |

### One eighth

**The target of a p99 of 250 ms in every 3 minutes is missed in 3 of 10 intervals.** In the slow seconds of all three, the hypervisor took 1 to 2 of one worker's 4 cores, and every
checkpoint waits for the slowest worker. The first 10 s, in which the load generator warms up, are excluded. One worker machine was replaced before each run, after it had lost 0.4 to 0.9 cores in earlier runs.
With three brokers, Kafka alone exceeded 150 ms.

| 15 minutes | 12 partitions | 60 partitions | Target |
|---|---|---|---|
| p50 / p99 / p99.9, ms | 163 / 397 / 518 | 146 / 229 / 348 | |
| p99 of each 3 minutes, ms | **475**, 236, 240, 222, 249 | 206, **270**, 204, 207, **254** | 250 |
| Most cores stolen from one worker, as a mean of those intervals | 1.0, 0.5, 0.5, 0.3, 0.3 | 0.4, 0.2, 0.2, 0.5, 0.5 | |
| The same for brokers | 0.9, 0.6, 0.4, 0.9, 0.4 | 0.4, 0.4, 0.4, 0.2, 0.2 | |
| A stateless relay on the same brokers for 1 minute: p50 / p99, ms | 32 / 52 | 47 / 91 | |
| Mean p99 of the seconds in which windows close, and of the others, ms | 251, 232 | 212, 198 | 1.2 times |
| Mean barrier, drain, staging, commit and publication, ms | 17, 47, 20, 8, 39 | 12, 41, 19, 7, 35 | |
| Events per CPU-second | **18,300** | **18,900** | Twice release 0.1.0 |
| Cores of workers, storage nodes, coordinators and Kafka | 7.2, 6.0, 0.5, 4.2 | 7.1, 5.7, 0.5, 7.1 | |
| Bytes that workers send per event, and those to nodes alone | **505**, 426 | **513**, 428 | 400 |

| Runs of about 2 minutes on one set of machines, with 12 partitions and 8 million cards | p50 / p99, ms | Events per CPU-second |
|---|---|---|
| Release 0.1.0 | 356 / 660 | 24,500 |
| This version | 145 / 229 | **21,400** |
| `storage.latency=none` | 107 / 184 | 24,400 |
| One card at 100,000 events/s, 4 million cards; each minute | 186 / **272** and 211 / **395** | 21,600 and 22,200 |

One partition with one hot card catches up at 170,000 to 225,000 events/s, which **misses** 400,000. The card's thread is the limit, at 3.3 us per event.

### Large state

The [scale model](../docs/internals/lsm-store.md#state-larger-than-memory) has an estimated 5.2 GB of live state per node. A cgroup limits each storage node, page cache included, to 574 MB: 448 MiB
for a node without state, plus 2% of the state. The state is thus 9 times the node's whole memory. **These runs change settings:** 24 key groups, 8 tasks per worker and a state cache of 16 MiB.
The disks read 128 KiB ahead, and serve about 50,000 reads per second.

| Test | Result | Target | |
|---|---|---|---|
| One retention period: 21 minutes at 100,000 events/s | It keeps up without a write stall, at a p50 of 165 ms. The p99 per 3 minutes is 223, 235, 285, 352, 266, 330 and 340 ms. | p99 250 ms | **missed** |
| Device reads per event | 0.74, rising to 0.83 | 0.45 | **missed** |
| Events per CPU-second | 13,400, falling to 12,500 | No decline | **missed** |
| Largest store file | 7.07 GB, or 1.36 times the estimated live bytes | 1.35 times | borderline |
| Storage CPU time per event | 45 us; 29 us in the second minute after a restart without the limit, which still had 0.18 device reads per event | 1.6 times | 1.5 times or more |
| Favorite merchants, under 547 MB, 3 minutes at 70,000 events/s | p99 220 to 223 ms; 0.89 device reads per event | 250 ms; 0.45 | reads **missed** |
| One of the three nodes is killed at 70,000 events/s | In a separate run, whose first 3 minutes had a p99 of 240 ms, the job keeps up. The p99 of the next 48 s is 647 ms: 921 in the first second, and normal after 2 s. | p99 500 ms | **missed** |
| Default settings, so 1,026 shards per node, under 845 MB | Two nodes ran out of heap during the preload, at 2.2 GB | | **failed** |
| One eighth with default settings, under 630 MB | Three of six nodes died during the preload, at 2.8 GB | | **failed** |

Small nodes with many shards now get a larger heap than in the last two rows. That has not run on a cluster.

### Faults

On one eighth with 12 partitions and 4 or 8 million cards, where the p99 of a normal second is 190 to 230 ms. A gap is the longest time without a score in one partition.

| Fault | Result | Target | |
|---|---|---|---|
| All storage nodes pause for 3 s, with workers' links at 600 Mbit/s | Normal 4 s after the pause; no segment is sent twice | 8 s | met |
| One storage node's link has 50 Mbit/s; another's disk 100 operations and 20 MiB per second; 30 s each | 1.07 and 1.06 times the normal p99 | 1.2 times | met |
| A second node's disk is slow while the first still catches up | Gap 7.9 s: each write needs one of the two | No wrong result | met |
| A worker is killed | Gap 0.91 s; normal after 2 s. When it returns, the p99 is 1.0 to 1.4 s for 4 s. | 1 s; 5 s | met |
| A worker gets a third of one core | It is excluded after 4 s. The p99 peaks at 4.9 s, is under 1 s after 8 s, and normal after 9 s. | 15 s; 30 s | met |
| A zone is cut off for 70 s, with its brokers | Gap 11.0 s, of which Kafka's failover takes 8.2 s; p99 under 1 s after 20 s, then about 210 ms | Failover plus 2 s; 30 s | gap **missed** |
| All nodes are killed for 6 s, and storage nodes and coordinators lose their unsynced writes | Gap 18 s; normal after 36 s | No wrong result | met |

### Full size

One run with 500 tasks and 100 partitions had these tests in order, and 2.2 billion events. Its output is right, but **it misses the p99 of 250 ms**. No machine was left out or replaced.

| Test | Result | Target | |
|---|---|---|---|
| 2 million events/s: the first 5 of 10 minutes | p50 268 ms, p99 432 ms, p99.9 651 ms | p99 250 ms | **missed** |
| All 10 minutes | p99 141 s. After 6.5 minutes, the worker that read the hot card's partition lost 1 to 2 cores, and was not excluded. | p99 250 ms | **missed** |
| Events per CPU-second | 19,000: as on one eighth | 80% | met |
| A worker machine is destroyed | Gap 3.02 s; the p99 peaks at 4.7 s, and is about 300 ms after 18 s | 3 s; 250 ms in 15 s | **missed** |
| A storage node restarts with an empty disk | The p99 of a second stays at 230 to 370 ms. Its 10.6 GB take 225 s, which include the next test. | No wrong result | met |
| A zone is cut off for 45 s, with its brokers | Gaps of 12.5 to 19 s, then 1.4 million events/s. The hot card's partition falls 84 s behind. | No wrong result | met |
| Input at 4.5 million events/s, with two storage nodes partly cut off | 2.8 million events/s; the hot card's partition about 170,000 | 4 million | **missed** |
| From 240 to 490 tasks, at 1 million events/s | Gap 1.8 s | 2 s | met |
| From 490 to 980 tasks, with two workers per machine | Gap 5.3 s. Then 7 checkpoints per second with 1,040 control messages each; the coordinators use 0.9 cores. | Checkpoints complete | met |

| Cores at 2 million events/s | Workers | Storage | Coordinators | Kafka |
|---|---|---|---|---|
| Processes | 62 | 42 | 0.9 | 31 |
| Whole machines, with the tunnels | 100 | 76 | 2.2 | 60 |

Each phase waits for the slowest of 50 workers or 36 brokers. The mean barrier, drain, staging, commit and publication take 51, 52, 31, 19 and 75 ms, or 228 ms together.

## CPU time of release 0.2.0

[correctness-costs.md](correctness-costs.md) compares 0.3.0 with it. The three full headline runs of 0.2.0 at `b9044af`:

| CPU time per event, us | Measured | Roofline, estimated from unit costs |
|---|---|---|
| Workers, with the Kafka clients | 12.6 to 14.0 | 6 |
| Of that: tasks; main loops; output | 9.4 to 10.7; 2.0; 0.7 | |
| Storage nodes, all three | 10.4 to 11.0 | 8 with every key indexed in memory, 48 for RocksDB |
| Of that: reads; main loops; applying writes; flushes | 3.7; 2.2; 1.2; 0.9 | |
| Coordinators | 0.8 | 0.7 |
| Total | 23.7 to 25.7 | 18.5 would be twice Flink's best |
| Kafka, not in the total | 2.1 to 2.3 | |

## Components of release 0.2.0

| Benchmark | Time per operation |
|---|---|
| `StateCacheBenchmark`: look up and write one entry, with and without batched prefetch | 326 and 532 ns |
| `TrackerBenchmark`: one record of one hot key | 307 to 318 ns |
| `TrackerBenchmark`: one record of a cold key, with its read early or late | 482 or 542 ns |

These are means of three iterations on an 8-core virtual machine, and JMH's error bounds are as large as the values.
[Store](../docs/internals/lsm-store.md#measurements) has the store's figures, and the commands; `org.openjdk.jmh.Main engine` runs these.

`TaskBenchmark` prints a task thread's CPU time and allocation per event of the fraud job. To compare two builds, run both at once on one core. Their checksums must be equal.

```sh
taskset -c 0 java -Xmx2g -XX:+UseG1GC -cp 'benchmarks/micro/target/classes:benchmarks/micro/target/lib/*' \
    io.keylane.benchmarks.task.TaskBenchmark --workload benchmarks/checker/workloads/standard.properties \
    --set cards=1000000 --set event_time_rate=75000 --events 1000000 --seed 7
```

## After the second pass over the record path

`headline` and `flink-local/backlog` with 2 million cards and 12 million events, alternately on an idle machine with 32 cores, with fresh seeds and sampled verification. Flink has the job's new JSON codec.

| Three runs each | 0.3.0 | `150232c0` | Flink |
|---|---|---|---|
| Events per CPU-second | 33,945, 34,870, 38,580 | 39,859, 41,179, 40,816 | 26,989, 31,198, 26,230 |
| Workers | 64,997, 64,440, 71,182 | 76,168, 80,413, 79,704 | |
| Storage nodes | 78,636, 84,382, 93,225 | 93,871, 95,233, 93,642 | |
| p99, ms | 193, 185, 185 | 182, 172, 180 | |
| Remote reads per event | 1.85 | 1.43 | |

The median rose by 17%, and is 1.31 times Flink's best run; the target is 2.5. The changes were not separated in this series.
An event still costs 12.5 us on the workers and 10.7 on the storage nodes. Local changes gained about 10% in each role, where the plan assumed 50%.
