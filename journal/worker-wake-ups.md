# A worker's wake-ups and packets

## Problem

At full size, a worker spends as much time in the kernel as in user code, and sends 6,700 packets per second. About half of those are exchange frames, which [lanes](lanes.md) replace.

## Counts

One of two workers with four threads, at 25,000 events/s and checkpoints every 50 ms, on loopback. Packets are those that its sockets sent per second, with bare acknowledgments.

| Reads and hedges | Staging | Kafka | Exchange, coordinators, others | All |
|---|---|---|---|---|
| 870 | 310 | 200 | 125 | 1,505 |

The responses to one batch of reads arrive over five polls. Its 1.2% of slow reads then cause a packet to both other replicas, and three more responses.

## Options

`headline` with 2 million cards for 35 s on 32 virtual cores, one verified run per figure. The host took up to 73 s of CPU time from a run, so thread times are given as multiples of the unchanged output thread's.

| Option | Task threads | Main loop | Wake-ups per second of one worker: tasks; main loop | Packets | p50, ms |
|---|---|---|---|---|---|
| Before | 10.9, 10.8 | 2.28, 2.30 | 2,400; 1,650 | 4,090 | 111, 110 |
| Chunks, credit and reads wait for the main loop's batch | 10.8 | 2.09 | 2,160; 750 | 3,490 | 120 |
| That, with each task thread pinned to a core | 10.7 | 2.08 | 2,210; 810 | 3,550 | 117 |
| That, with two threads per worker instead of four | 9.5 | 2.15 | 730; 740 | 3,390 | 128, and a p99 of 313 |
| That, with `node.poll-interval=4ms` and `worker.batch-delay=16ms` | 10.3 | 1.79 | 1,990; 600 | 3,420 | 134 |

**Chunks and credit wait for the batch.** The exchange holds them anyway, and a barrier takes them along. Their gain alone was not measured.

**Reads do not.** A task runs just after a batch, so its reads waited for almost a whole interval, and so did their hedges. That saved 14% of the packets and probably caused the 7 ms, which a job at full size cannot spare.
Commit `92de72dc` has that design.

## Wrong guesses

- **Migrating threads lose their caches.** Pinning gained nothing.
- **The batches wake the tasks.** Half as many batches saved only a tenth of their wake-ups. The timer of hedges is the likely cause of most others; that was not measured.

## Fewer threads

Two threads saved 12% at 58% utilization, but missed the latency limit, probably on the hot card's thread. I expected that gain at full size too, where a worker needs under half a core for its four
[execution units](execution-units.md). One run there with `worker.threads=2` showed none, so the default stays.
