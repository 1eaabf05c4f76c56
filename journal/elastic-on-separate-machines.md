# Elastic checkpoints on separate machines

## Questions

On one machine, all processes share the hypervisor's stalls, and loopback replaces the network. So only separate machines can answer these:

1. Do elastic checkpoints with local recovery meet the p99 of 200 ms at one eighth of the user's size, and what do they cost in CPU time?
2. Do other cards keep getting scores when a worker's machine disappears without closing its connections?
3. Does the job keep up with 2 million events/s on 50 workers, where 0.3.0 processed 1.26 million? One eighth cannot answer that: both modes keep up there.
4. Does pacing the triggers by the slowest worker stop stalls from spreading among 50 workers? The simulation says so, but it lacks the hypervisor's stalls and the network.
   One eighth never showed the spread, so this takes the full count of machines, but only 40 million cards and 3 minutes.

## Results

One run each of `207ecf41` with `benchmarks/scenario`, without the first 10 s. "Elastic" includes local recovery. No slow machine was replaced, and processors differ by up to 2 times.

| Size | Job | p50 | p99 | Events per CPU-second |
|---|---|---|---|---|
| One eighth, 8 million cards, 90 s | Aligned | 163 ms | 239 ms | 21,429 |
| | Elastic | 150 ms | 241 ms | 22,371 |
| | Relay, 40 s | 38 ms | 85 ms | |
| Full size, 400 million cards, per 3 of 10 minutes | Elastic | 39 to 57 s (the hot card) | 47 to 66 s | 20,000 to 21,000 |
| | Relay, 30 s | 158 ms | 348 ms | |

Keylane's output was right in all three, for 1.72 billion events at full size.

1. **No.** The modes are equal at one eighth, in CPU time too.
2. **At one eighth, yes:** the gap was 2.2 s, and the median partition's p99 peaked at 389 ms. One of two load hosts' logs was lost, so that run is unverified and covers half of the partitions.
   At full size, p99 was already above 6 s before the loss. One second had no scores, and the p50 was back at 465 ms after 15 s.
3. **Only on average:** 1.96 to 2.03 million events/s per 3 minutes, while the hot partition lagged by up to 66 s. The hypervisor took up to 2.4 of a machine's 4 cores.
   - The median partition's p99 was 885 ms in the median second, and above 2 s in 129 of 598. So stalls still spread to other workers; the cause was not isolated.
   - In the workers' metrics, stalls come in waves in which 15 to 40 of the 50 workers lack exchange credit, while the median worker uses 0.6 cores. A few slow workers then hold 15,000 to 35,000 pending records and 20 to 50 MB of unsent messages.
   - Mean phases: barrier 1.9 to 2.2 s, drain 0.2, staging 0.3, commit 0.1, publication 1.4 to 1.7. Workers used 51 of 200 cores.
   - Two handovers restarted all workers, for 2 to 3 s each. The one for the hot partition did not remove its lag.

## With paced triggers

One run of `4cae9c2a` ([not on main](README.md#commits-that-are-not-on-main); `checkpoint.mode=auto` with local recovery) on 151 machines, with 40 million cards, for 150 s after the first 10. All 362 million events were verified.

| | Events/s | p50 | p99 | Median partition's p99 | Events per CPU-second |
|---|---|---|---|---|---|
| Keylane | 1,998,936 | 375 ms | 2,196 ms | 1,622 ms | 21,843 |
| Relay, 20 s | 2,002,309 | 34 ms | 133 ms | | |

4. **In part.** Every partition keeps up, the hot card's too, and the mean barrier falls from 2 s to 111 ms. The limit of 253 ms is still missed ninefold.
   The other phases take 83, 69, 103 and 176 ms, and one handover restarted all workers. These machines were less contended than in the first run (relay 133 against 348 ms), and the state was a tenth,
   so the two runs do not isolate the gain of pacing.

A first try failed, because it started on each host as soon as that host's relay had ended: its topics were created on the relay's brokers. Wait for all hosts between two runs.

## The same modes on one idle machine

Three alternating runs of 45 s of `slow-machines`, on 32 cores.

| | Aligned, `150232c0` | Elastic, `cebf1d25` |
|---|---|---|
| `quiet`: the median partition's p99, ms | 200, 189, 190 | 185, 177, 184 |
| `quiet`: events per CPU-second | 14,498, 20,122, 20,164 | 15,629, 18,422, 16,341 |
| `lost-worker`, relative to `quiet` | 9.02, 11.5, 11.4 | 2.05, 2.62, 1.97 |
| `long-stalls`, likewise | Not run | 3.59, 4.08, 4.08 |
