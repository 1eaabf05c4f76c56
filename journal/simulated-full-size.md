# The full size in a simulation

**Problem.** The causes of the [full size's latency](where-time-goes.md) appear only with about 50 workers: a saturated leader, and seconds without input after a restart. One run there needs 157 machines.
The existing simulation of 50 workers charged only records, so its leader was infinitely fast, and it showed neither.

`benchmarks/simulate` runs the production coordinators, workers and storage nodes, with the product's settings, on simulated machines. It checks that each payment has one score with the right count, and prints the report's table.
A simulated second takes about 10 s of one core. With 200 workers it takes a minute, and 10 GB. CI runs 6 workers for 4 s, twice.

## The model

| Part | Model | Source |
|---|---|---|
| Load | 1/20 of the rate. A record costs 20 times 16 µs, and a shuffled one has 20 times 40 bytes. One card and one merchant have 5% each, at a sixth of the cost. | The tasks' measured time. Its division among parsing, cards and merchants is a guess. |
| Cores | An action takes longer while more threads are busy than the machine has cores. What it submits to other threads waits for its charged time. | |
| Messages | The main loop pays 30 µs to write or read one, and the leader's 100 µs, or 130 with the protocol of 0.5.0. Messages that wait for one connection share a packet. Each packet takes another 75 µs from the machine's cores. | The main loops' time, divided by their messages |
| The leader's speed | Log-normal with a deviation of 0.25, drawn twice a second | **Fitted** to the p99 of the commit wait. The recorded wait varied between 46 and 258 ms by half seconds, for all workers alike. |
| Stolen time | One recorded minute of each machine. It pauses the machine in slices of 2 to 10 ms, and delays each thread that wakes by 3 ms per stolen core. | The 3 ms are **fitted** to the slowest worker. |
| Storage | The share of slow responses grows with the square root of the scale, so that as many epochs have a read whose hedge is slow too. A log action takes 4 ms. | **Fitted** in part |
| Kafka | No connector code. A request takes a log-normal time with a median of 4 ms, plus its broker's stolen time. Options select the waits of 0.5.0. | A guess from the relay's latency |
| Raft | An ideal log that commits within 10 ms | |

## What it reproduces

These ran on the protocol of 0.5.0 (`6afab793`), with `--check-all-brokers true --await-replication true --leader-cost 1.3 --set worker.threads=10`; the last gives that release's ten tasks per worker. Each is one run of seed 1, of 15 or 10 s.
The measured columns are the periods without a restart, of 60 and 35 s, in the same method. Times are ms.

| | Elastic with local recovery: measured | Simulated | Aligned: measured | Simulated, with nothing fitted to it |
|---|---|---|---|---|
| A score, p50 / p99 | 312 / 945 | 276 / 594 | 396 / 945 | 382 / 565 |
| The leader's messages/s, sent + received | 3,919 + 2,662 | 4,195 + 2,694 | | 3,426 + 2,589 |
| Commit wait, p50 / p90 / p99 | 90 / 194 / 321; in all three minutes, 80 / 190 / 402 | 75 / 122 / 336 | 151 / 271 / 437 | 147 / 210 / 314 |
| Alignment | 2 / 7 / 25 | 1 / 6 / 38 | 48 / 81 / 159 | 55 / 92 / 166 |
| Drain | 38 / 64 / 129 | 37 / 63 / 99 | 32 / 58 / 105 | 14 / 25 / 78 |
| Staging | 19 / 34 / 85 | 11 / 20 / 53 | 22 / 54 / 113 | 12 / 21 / 52 |
| Publication | 37 / 97 / 189 | 33 / 71 / 129 | 55 / 116 / 208 | 32 / 68 / 125 |
| Published on half, 90%, all workers | 217, 320, 487 | 186, 255, 361 | 350, 408, 449 | 296, 334, 383 |

**The saturated leader appears by itself.** The first run, before any fitting, had 3,911 + 2,719 messages/s, and a commit wait of 83 / 134. The protocol's own feedback sets that rate.

**A restart** (`--fail-at 1`) kept the average source from reading for 2.0 s: 1.2 s for the replay of the exchange log, and 0.8 s without credit. The p99 of those 8 s was 2,210.
The real restarts had 1.7 and 2.7 s without credit, but they were handovers, and that figure does not separate the replay. So the total is reproduced, and its division is unconfirmed.

## Lanes

The model was not changed for lanes, apart from the leader's cost. The real run was on hosts without stolen time, so `--stalls false` applies. It still pushed records between the workers, and the simulated build pulled them. Each column is one run.

| | Measured | Simulated | Simulated with the recorded stolen time |
|---|---|---|---|
| A score, p50 / p99 | 136 / 215 | 165 / 250 | 146 / 300 |
| From the read to the publication, p50 / p90 / p99 | 107 / 147 / 172 | 107 / 148 / 172 | 73 / 120 / 216 |
| Drain; staging, p50 | 27; 18 | 35; 10 | 31; 11 |
| The adaptive interval | 100 | 100 | 30, after 10 s |
| The leader's messages/s | 553 + 1,334 | 502 + 1,314 | |

The equal totals are partly luck, since the errors of drain and staging cancel. The modelled brokers are those of the noisy hosts, and 30 ms too slow for these.

With stolen time, the simulation found that the interval stayed at 90 to 100 ms (185 / 326), because it followed the median worker. It now follows the output of all. A fixed 30 ms gave 149 / 305, and 20 ms gave 145 / 324.
The remaining tail is the cards of three slow workers.

**200 workers and 192 storage nodes** ran at 1/80 of their rate, with an interval of 30 ms. Neither run finished.

- At 130 µs per message, no score appeared in 6 s. The nodes' reports saturated the leader, with about 5,500 received and 3,500 sent messages per second, so each of the first job-wide epochs took a second. 100 µs were not tried.
- At 33 µs, the p50 was about 195, and the p99 had fallen to 640 after 9 s. But 0.7% of the payments were over 5 s late when the load ended. The cause was not found.
- With the protocol of 0.5.0, the simulation ran out of its 5 GB.

## What it does not reproduce

- **On noisy hosts, the p99 of the scores is about 40% too low,** and the p50 4 to 12%. Use it to compare two protocols and to count their messages, not to decide whether a limit is met.
- Staging is 8 to 10 ms too short: bytes cost nothing, so TLS, compression and segments of 20 times the size are missing. A worker sends 2,000 messages/s, and the real one 6,700 packets, Kafka's included.
- There are no timers, windows, garbage collections, cold JVMs, merges, or stalls of the load hosts. The job has one read per key.
- A change of the Kafka connector shows only as far as an option models it.

## Wrong guesses

- The plan charged 100 µs per message on all nodes. The workers' main loops had 0.36 cores for about 13,000 packets in both directions, so that would have saturated them. Most of a packet's cost is outside the process.
- Pauses of the whole machine left the slowest workers almost as fast as the others: all had published after 268 ms, against a measured 487. The hypervisor delays each wake-up, and an epoch passes many threads.
- A commit wait with a p99 of 987 looked like too much variation of the leader's speed. It was an artifact: the simulated log drops a proposal while the leader is paused, which then waits for its timeout of 1 s. Coordinators now have no stolen time; the real ones lost under 0.02 cores.
