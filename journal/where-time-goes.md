# Where the time goes at full size

An earlier table was measured [on one machine](where-time-goes-on-one-machine.md), where the processes were busy and the answer was another.

## Lanes that pull their sections

`0708a533` ran like the build below, on a third set of 157 machines, which was as quiet: the relay had 22 / 35 ms. It adds [pulled sections](lane-sections.md), [record batches](record-batches.md), lookups on the storage nodes' main loop,
and an interval that adapts to all workers. It is one verified run of 180 s, so it does not separate these changes.

| | Pushed frames (below) | Pulled sections | The limit |
|---|---|---|---|
| **A payment, p50 / p99 / p99.9, ms** | 136 / 215 / 954 | **123 / 204 / 549** | About 41 / 55 |
| The hot card's p99 | 242 | 241 | |
| Epochs per second and lane | 10.0 | 13.1 | |
| **CPU time per event, us** | 33 | **37** | 7 |
| Ms from the read until half, 90% and all lanes have closed the epoch | 52, 77, 96 | 40, 71, 85 | 0 |
| drained | 83, 110, 127 | 71, 102, 119 | About 20 |
| staged, and so committed | 102, 129, 146 | 88, 120, 140 | About 30 |
| published | 108, 138, 157 | 94, 129, 153 | |
| The long tail | 19 | 24 | |
| The median worker's cores: computing; in the kernel; idle | 0.55; 0.49; 3.0 | 0.63; 0.63; 2.8 | |
| Its packets per second | 3,975 | 4,619 | 833 |
| Its messages per second: reads; frames or pulls; staging | 1,224; 494; 48 | **2,032**; 203; 64 | |
| The median storage node's cores, and its disk's busy time | 0.46; 0.50; 3.0; 3.7% | 0.54; 0.62; 2.8; 4.3% | |
| Why the last were last | The hot card's worker | More work: the hot card's worker at 39% of the instants, and one with 2.2 times the keyed records at 9% | |

**The CPU time rose, although pulls removed 290 messages per second.** Read requests rose by two thirds for the same keys, and the interval was shorter. The cause of the smaller requests was not traced; the record batches are the first suspect.
Reads are now 88% of a worker's messages, and kernel time still equals user time, so they are the next target.

Then, in 90 s at the full rate, with all output verified:

| Killed | Longest gap | Worst second's p99 | Normal after |
|---|---|---|---|
| A storage node, and 20 s later the leader | Under 250 ms | Under 250 ms | |
| A worker; all lanes restarted | 1,955 ms | 1,475 ms | 3 s |

## Lanes that commit by their quorum

`8ab80ca4` ran with `checkpoint.mode=elastic` and otherwise its defaults, on 157 other machines and 400 million cards. It had [quorum commits](lanes.md), one unit per thread, both changes of the Kafka connector and no restart for load, but still pushed frames.
**These machines were much quieter:** none lost over 0.05 cores to the hypervisor, and the relay had 22 / 36 ms instead of 38 / 141. So 0.5.0 ran on them too, with 100 million cards. Each column is one verified run, without its first 10 s.

| | 0.5.0, defaults; 120 s | Lanes; 180 s | The limit, and how it is counted |
|---|---|---|---|
| **A payment, p50 / p99, ms** | **167 / 782** | **136 / 215** | **About 41 / 55:** the relay's 22 / 36, plus an estimated 19 for one read and one quorum write |
| p99.9; the hot card's p99 | 1,221; 1,057 | 954; 242 | The relay: 303; 43 |
| **CPU time per event, us** | **43** | **33** | 7, as below |
| Restarts without a fault | 1 | 0 | |
| The leader's messages per second | 8,003 | 1,887 | |
| **Ms from the read until half, 90% and all lanes have** closed the epoch | | 52, 77, 96 | 0 |
| drained | | 83, 110, 127 | About 20 |
| staged, and so committed | | 102, 129, 146 | About 30 |
| published | | 108, 138, 157 | |
| The long tail | | 19 | |
| **The median worker's 4 cores:** computing; in the kernel; idle | 0.86; 0.87; 2.3 | 0.55; 0.49; 3.0 | The relay: 0.16; 0.13; 3.7 |
| Its sent packets per second | 8,549 | 3,975 | The relay: 832 |
| Its threads, us per event: tasks, main loop, fetchers | 12.4, 7.4, 2.8 | 9.2, 5.1, 0.75 | |
| The median storage node's cores, and its disk's busy time | 0.53; 0.58 | 0.46; 0.50; 3.0; 3.7% | |
| Its threads: main loop, reads, flushes, apply, log | 6.2, 3.4, 3.0, 1.4, 1.1 | 4.8, 3.9, 2.8, 1.25, 0.4 | |
| Sources wait for input | | 97% | |
| **Why the last were last** | | More work: the hot card's worker, with 3.6 times the input, was last at 29% of the instants. Otherwise the phase of each lane's timer decided. | |

**The machines still mostly wait, now by choice.** Half of a payment's time in the job is the wait for its epoch to close, because `checkpoint.interval=auto` chose 100 ms to save CPU time. The drain follows with 27 ms, and staging with 18.
The p99.9 comes from nine episodes of 0.4 to 2.8 s in single partitions, without a slow phase in the median lane. In one, a worker logged an unreachable broker, and the relay had gaps of 0.9 s too. Their cause was not traced.

The same state then served these variants, each once, after a restart of all nodes and 30 s of load. The state was larger each time, and merges had begun.

| Variant | Seconds | p50 / p99, ms | CPU time, us | Wait for the commit, p50 / p99 | The leader's messages/s |
|---|---|---|---|---|---|
| Lanes, `worker.threads=2` | 70 | 138 / 215 | 35 | 0 / 1 | 1,826 |
| Elastic with commits by Raft, so all changes but the quorum commit. `auto` chose 32 ms. | 70 | 154 / 254 | 42 | 54 / 136 | 8,281 |
| Lanes, `checkpoint.interval=40ms` | 60 | 98 / 154 | 44 | 0 / 1 | 1,858 |
| Aligned, the default; unverified | 60 | 141 / 975 | 46 | 38 / 426 | 8,152 |

So the quorum commit alone gains about 56 / 100 ms at equal CPU time, or a fifth of the CPU time at a lower latency.

**A killed worker,** unverified: all lanes restarted, scores stopped for 2.0 s, the median partition was normal 6 s after the kill, and the hot card 10 s after it. A seal of 50 idle lanes took 71 ms.

**What failed.** The hot card's model ran out of heap after 600 s of load, so the aligned stage and the one with the killed worker are unverified, although scores and rejections add up to the 1,822 million events.
A rehearsal with one coordinator stalled for good: its term never counted as verified, so no replica was confirmed. The simulation has no Ratis, and could not show that.

## Release 0.5.0

Release 0.5.0 (`a5730274`, with a patch that logged its epochs) ran the fraud job at 2 million events/s on one set of 157 virtual machines, with TLS, three replicas of Kafka and of the state, and the storage latency `remote`: 50 workers, 48 storage nodes, 36 brokers and 10 load hosts of 4 cores, and 3 coordinators and 10 model hosts of 2.
Each column is **one run**, without its first 10 s. All output was verified. State fitted in the page cache. The median worker lost 0.01 to 0.05 cores to the hypervisor, and the worst 0.8 to 1.4.

| | Defaults (aligned) | Elastic, with local recovery | The limit, and how it is counted |
|---|---|---|---|
| Cards; measured seconds | 100 million; 90 | 400 million; 180 | |
| **A payment, p50 / p99, ms** | **344 / 2,351** | **300 / 2,866** | **About 57 / 160:** the relay's measured 38 / 141, plus an estimated 19 for one read and one quorum write |
| The same, in 35 and 60 s without a restart | 396 / 945 | 312 / 945 | |
| **CPU time per event, us** | **59** | **56** | **7,** an estimate from the cost of each step |
| Restarts of all workers, without any fault | 2 | 2 | |
| **The median epoch: ms until half, 90% and all workers have** | | | |
| the trigger | 24, 42, 53 | 23, 38, 52 | 0 |
| aligned its barriers | 65, 84, 98 | 27, 46, 79 | 0 |
| drained | 96, 127, 161 | 65, 105, 193 | About 20: a hedged read |
| staged | 116, 157, 208 | 84, 135, 264 | About 30 |
| learned of the commit | 235, 254, 266 | 163, 228, 393 | The same |
| published | 284, 326, 360 | 202, 302, 495 | |
| The long tail, from 90% to the last | 34 | 193 | |
| **The median worker's 4 cores:** computing; in the kernel, mostly sending; idle | 1.20; 1.11; 1.54 | 1.11; 1.03; 1.73 | The relay: 0.36; 0.21; 3.45 |
| Its sent packets per second | 7,550 | 6,680 | The relay: 460 |
| The median storage node's, and the share of time for which its disk is busy | 0.70; 0.81; 2.33; 9% | 0.77; 0.84; 2.24; 11% | |
| Workers' threads, us per event: tasks, main loop, fetchers | 18.0, 9.4, 3.3 | 16.1, 8.9, 3.0 | |
| The tasks' wait for a core, us per event | 17.7 | 12.3 | |
| Storage threads: main loop, reads, flushes and merges, apply, log | 8.2, 4.8, 6.0, 1.8, 1.5 | 7.6, 5.6, 7.2, 1.8, 1.6 | |
| Sources wait for input; for exchange credit | 92%; 7% | 94%; 4% | |
| **Why the last were last** | All wait for the slowest, and then for the leader. | Three workers lost 0.7 to 1.4 cores. The next had the hot card: three times the input. | |

**The machines mostly wait, so coordination must change.** In the elastic run:

- **The leader is saturated** by 6,600 messages/s. A typical worker waits 23 ms for its trigger and 77 ms for its commit, which is half of its epoch. An interval of 100 ms did not relieve it: 344 / 4,892.
- **Load balancing restarts the whole job** every one to two minutes. Each restart delays all scores by 1 to 3 s, and sets the p99.
- **Each fetch waits until all 36 brokers** have denied a further partition. By the code and the workers' lag, that takes about 40 ms. It was not traced directly.
- Kernel time equals user time, because messages are small and many. The machines' tunnels make each cost 100 to 400 us.

[Lanes](lanes.md) are the answer to these causes.

**A lost worker,** with defaults: all scores stopped for 3.2 s, and the hot card was still 11 s behind 25 s later. It had begun 4 s behind, from a restart for load.

**Catch-up:** the preload ran at up to 3.8 million events/s, and the hot card's partition at about 200,000.

### State beyond memory

The scale model ran once on 3 workers and 3 storage nodes, with the options of the [benchmarks' page](../benchmarks/README.md#many-hosts): 574 MB of memory and 7 GB of files per node, at 100,000 events/s.

| | Events/s | p50 / p99, ms | Device reads per event | Events per CPU-second |
|---|---|---|---|---|
| Seconds 10 to 115; 115 to 220 | 100,000; 99,000 | 151 / 210; 150 / 213 | 0.62; 0.72 | 15,400; 15,700 |
| **The 92 s after one storage node was killed** | **19,200** | **31,000 / 70,000** | **6.0** | 7,300 |

**It did not recover in two minutes.** One survivor's filters shrank from 50 to 15 MB, its device served 77,000 reads/s, and it answered 15,000 keys/s instead of 44,000 and refused as many.
The run ended 7 million events behind, so its verification reports those as missing. Release 0.2.0 survived that fault at 70,000 events/s.

With default settings (1,026 shards per node) and 845 MB, the kernel killed two storage nodes for their memory within three minutes, at about 2 GB each. That is below the documented minimum, but nothing refused it.

## Method

The table of 0.5.0 came from a patched build and two scripts. Now each worker keeps its last 8,192 epochs, and counts the waits of its sources, and each node its messages by kind.
`benchmarks/scenario run` logs those with each machine's counters, stalls and threads, and `benchmarks/scenario report` prints the table.

**Instants, not epochs.** The first table compared the workers within one epoch number, from its first trigger. Lanes that close their own epochs have no common number.
So the report takes an instant every 23 ms, and follows a record that each lane reads then: through its wait for the next trigger, and that epoch's phases. A long epoch or a restart then counts by its duration, as it does for the records.
On the recorded epochs of 0.5.0, the two methods agree, so the columns above can be compared with later ones:

| Ms until half, 90% and all workers have | Elastic, by epochs | By instants | Aligned, by epochs | By instants |
|---|---|---|---|---|
| the trigger | 23, 38, 52 | 19, 35, 47 | 24, 42, 53 | 18, 30, 36 |
| drained | 65, 105, 193 | 63, 101, 186 | 96, 127, 161 | 94, 123, 158 |
| staged | 84, 135, 264 | 82, 131, 257 | 116, 157, 208 | 115, 155, 210 |
| learned of the commit | 163, 228, 393 | 164, 228, 390 | 235, 254, 266 | 248, 268, 281 |
| published | 202, 302, 495 | 205, 305, 493 | 284, 326, 360 | 300, 351, 390 |

**Options that lost.** A trace file needs a setting, rotation and a thread, and is off when a user first needs it. The ring in memory is always on, and loses only the last seconds of a killed worker.
The leader's phases need a report from each worker for each epoch, which is load on the leader, and common epoch numbers. The trace's cost was not measured; it is one object and seven timers per epoch.

**Limits.** The report knows nothing of a record before its read or after its publication, apart from the unread input and the relay. The probe for stalls sees only those of 10 ms and more, which were a small part of the stolen time.

**The hot card's model** filled its 6 GB after 600 s of stages, and then only collected garbage. Its transactions are now in sorted arrays: the same digests, in 3.4 GB after 1,000 s. The memory still grows, by about 3 MB per second of load.
