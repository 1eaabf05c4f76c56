# Where the time goes at full size

An earlier table was measured [on one machine](where-time-goes-on-one-machine.md), where the processes were busy and the answer was another.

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
