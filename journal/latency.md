# Latency from a payment to its score

## Problem

At 300,000 events/s the p99 was 230 to 246 ms, against a limit of 250. A score waits for the next barrier (up to the
interval, plus up to one fetch), for its checkpoint, and for its transaction.

## Method

A temporary patch logged the time of each phase of each epoch. A phase ends when the last task or worker has finished it.
The load is `standard` with 4 million cards for 30 s, with eight tasks, on an idle 32-core virtual machine (20 cores for
the cluster, JDK 17). Each column is one run, and its output was counted but not verified. Runs this short include more
compilation than the headline, so their CPU time is about 1 us higher.

**The first run in a new virtual machine is not usable.** Its p99 was 482, 495 and 545 ms in three machines, mostly in the
broker's appends, which touch new memory. I first credited the difference to `-XX:+AlwaysPreTouch`, which the second run
had. Comparing first runs, that flag only shortens the workers' pauses, from 24 to 10 ms at the median. It is kept for that.

## Phases

Medians in ms, at 300,000 events/s:

| | Batch clients | + moved watermark, poll interval 0 | + both hedges, poll interval 2 ms | + no sleep in a transfer | + early transaction | 75 ms interval instead |
|---|---|---|---|---|---|---|
| Trigger to aligned barrier | 2.9 | 2.1 | 5.5 | 4.8 | 5.0 | 5.6 |
| Prefetch window | 16.5 | 16.3 | 15.4 | 15.6 | 15.2 | 16.1 |
| Rest of the drain | 24.7 | 21.6 | 19.6 | 19.1 | 18.9 | 19.2 |
| Building segments | 3.2 | 3.0 | 3.2 | 3.5 | 3.8 | 2.6 |
| Storage quorum | 10.5 | 10.6 | 28.9 | 16.4 | 16.4 | 15.6 |
| Raft commit | 6.6 | 6.6 | 7.7 | 8.4 | 9.4 | 8.3 |
| Kafka, after that commit | 23.8 | 17.1 | 17.4 | 18.6 | 10.5 | 16.0 |
| Trigger to Kafka's commit | 88.6 | 78.7 | 99.8 | 89.3 | 81.8 | 85.6 |
| Score p50 / p99 | 160 / 239 | 148 / 221 | 169 / 240 | 159 / 234 | 152 / 230 | 143 / 211 |
| CPU time per event, us | 25.3 | 22.0 | 21.0 | 20.6 | 21.2 | 21.9 |

Other changes lowered the CPU time between the first two columns. The fourth column ran on JDK 25: its two runs on JDK 17 had
contention on the host (p99 261 and 272 ms, 23.7 and 26.5 us). The Kafka phase varies with the machine's page faults.

## Changes

| Change | Gain alone | Kept |
|---|---|---|
| A watermark that waits in the prefetch window moves behind an arriving barrier. Its timers used to start their reads 16 ms after all others. | 3 ms; 4 ms at 100,000 events/s | Yes |
| The first hedge goes to both other replicas. At 600,000 reads/s, about one read per epoch was slow twice. | 2 ms, for 1.2% more reads | Yes |
| Stage requests are hedged. | Only with a replica down: in simulated time, epochs over 40 ms fall from an expected 2.4% to under 0.25%. | Yes |
| The socket loop does not sleep during a large message. A poll moved at most 1 MiB per connection. | 12 ms | Yes |
| Rounds of 384 records instead of 2,048. The guess was that a long round delays the hedge timer. | None | No |
| LZ4 for the output. The guess was that the broker's time follows the bytes. | None: producing took 14.8 ms instead of 12.5 | No |
| Output goes into an open transaction during the Raft commit (`4e576c5`). | 4 to 8 ms | No |
| An interval of 75 ms | About 25 ms of the p99, for about 0.7 us per event | No; it is a setting |

The early transaction needs an abort when its checkpoint stalls, since it holds back the readers of its partitions. But
Kafka 4.4.0 can [omit a marker](chaos.md), and then the next marker of that producer decides both transactions. Today that is
always a commit, or a takeover's abort, which is checked. With routine aborts it could lose or repeat output, which a few
milliseconds do not justify.

**The goal of a p99 under 200 ms at no more CPU time is missed.** It is 225 to 234 ms. The poll interval, added meanwhile for 1 us per event,
takes back 10 ms, and the interval and the fetch wait alone are 120 ms. Not built: timing the fetches so that one returns just before
each barrier, for an estimated 10 ms.

## 100,000 events/s

| Interval, fetch wait, tasks | p50 / p99 / p99.9, ms | p99 of a typical second | CPU time per event, us |
|---|---|---|---|
| 25 ms, 20 ms, 4, before the changes | 80 / 131 / 211 | 110 | 35 |
| 20 ms, 5 ms, 4 | 63 / 126 / 248 | 80 | 45 |
| 20 ms, 5 ms, 8, with 600 timers per epoch | 67 / 104 / 243 | 80 to 90 | 59 |
| 25 ms, 10 ms, 8, with 750 timers per epoch; host contention | 80 / 441 / 605 | 100 | 70 |

The third row is the scenario `latency`. It misses the p99 of 100 ms by 4 ms over these 24 s, which include one stall.

## A stall that remains

In most runs, one storage quorum took 100 to 335 ms, 8 to 12 s into the measured phase, at any rate. No collection was
that long. The time fits the kernel's write-back of the broker's files, 30 s after they were written to the disk that all
nodes share, but that was not verified.

## Faults at 210,000 events/s

The p99 of each second, one run each:

| Fault | Before the changes | After |
|---|---|---|
| Storage node killed | Once 260 ms, otherwise at most 250 | In two runs, once 310 and once 330 ms, otherwise at most 240. The second was one quorum of 121 ms, at the time of the stall above. |
| Storage node 10 times slower | At most 240 ms | Not run |
| Worker killed and restarted | About 1 s for two seconds; 440 ms for one more when the new worker joins, 9 s after the kill | Not run |

The earlier figures (317 ms, 274 ms and 15 s) came from two clusters on one machine.

## Collectors

At 300,000 events/s, one run each. Pauses are median / maximum in ms, and CPU time is in us per event.

| JDK | Workers | Pauses | CPU time | Storage | Pauses | CPU time | Score p99 / p99.9 |
|---|---|---|---|---|---|---|---|
| 17, with the early transaction | Parallel | 8 / 19 | 12.3 | G1 | 7 / 14 | 8.2 | 230 / 314 |
| 17 | G1 | 7 / 14 | 12.0 | Parallel | 6 / 11 | 7.1 | 227 / 276 |
| 17 | ZGC | | 12.5 | ZGC | | 8.2 | 225 / 243 |
| 25 | Parallel | 7 / 18 | 12.3 | G1 | 7 / 14 | 7.7 | 234 / 310 |

No difference exceeds the spread of equal runs, so the defaults stay. The ZGC run is the one without the stall. The parallel
collector may be cheaper for storage nodes, but 27 s are too short to reach its full collections.
