# Bounding the work in front of a barrier

## Problem

A checkpoint waits for every record that a source has emitted before its barrier. The budgets were in bytes: 16 MiB of
pending records, a window of 4 MiB per sender and 2 MiB of output credit per task. At 50 bytes per record, that is over
200,000 records in front of one task. On a backlog under `fixed:50ms`, the checkpoint p99 was 676 ms. A key whose reads
depend on its own writes runs at about 150 records/s, so the pending budget alone was a drain of 200 s.

## Options

| Option | Verdict |
|---|---|
| Window = the bytes finished in the last 100 ms | Not built. It collapses once a read or an external call takes longer than that, although more requests in flight would help. A slow key also stays hidden behind the other keys' rate. |
| Pause while the oldest record is older than a bound | Not built. It has the same collapse, and each release lets in 16 ms of input at full speed, which is 30 s of work for a slow key. |
| Smaller fixed budgets | Right for one cost per record only. A function that takes 100 us would still have 2 s checkpoints. |
| A limit from explicit evidence: CPU time per record, and the round trips of a key's queue | Built. Storage latency alone never lowers it. |

A receiver announces twice its unused limit to every sender, like a switch with a shared buffer. Equal shares would give
each of 50 senders 360 records per round trip, and one hot sender could then not use an idle receiver.

A slow key is judged by its last 8 waits. A key that run-ahead serves also waits once per round trip, but then runs
thousands of records, so its bound is far above its queue. The bound is scaled by the key's share of the input. Without
that, five queued records of one key behind a 100 ms external call would have limited the whole task to 8 records.

## What it cannot do

Records that were emitted before the detection cannot be taken back. Detection takes 4 round trips plus the prefetch
window, about 45 ms. A key that jumps from nothing to 100,000 dependent records/s therefore queues about 4,500 of them,
and one checkpoint waits 30 s. A new attempt starts at 64 records, so a restart on a backlog has no such wait. Failing the
attempt to shed the queue would be faster in that case, and was not built.

## Results

In simulated time, 20,000 dependent records of one key now commit more than 100 records in every second
(`InputLimitTest`). The first full-size run of the backlog under `fixed:50ms` had a checkpoint p99 of 382 ms, with a
drain time of 100 ms, 23,500 reads in flight and cold JVMs.

A wrong guess: I charged all of a task's time to the records that it finishes. A task that reads a hot partition and owns
few keys then got a limit of 2,300 records, which capped a hot card at 85,000 events/s on 60 tasks.

The backlog under `fixed:50ms`, with 4 tasks, 2 million cards and 8 million events, on 12 cores of a busy machine. One run each.

| Drain time 70 ms, and | Events/s | Peak reads in flight | Checkpoint p99, ms | Watermark p99, ms |
|---|---|---|---|---|
| 2,500 timers per epoch (4 million events) | 365,000 | 26,200 | 288 | 972 |
| 50,000 timers per epoch | 407,000 | 27,000 | 329 | 569 |
| 16 times the quota on a backlog; 4,096 timers per round instead of 512 | 401,000 | 25,800 | 369 | 352 |
| The same with 10 MiB of pending records instead of 16 (chosen) | 372,000 | 18,800 | 270 | 285 |

The slow watermarks are those at a window boundary, where 32,000 timers per task become due. The quota stays low without a
backlog, because the output of those timers delays the scores in the same transaction. I estimated, and did not measure,
that a quota of 10,000 would use up the headline's margin in p99.

Two more defects of the CPU estimate. A task that finishes no records accumulated time only, fell to 8 records and throttled
every sender. And the average decayed with busy time, so a limit that a cold JVM had lowered kept the task too idle to
forget it; it now decays with elapsed time.

## Queued external calls

The limit first ignored calls that wait for their concurrency limit, since they cost no CPU time and belong to no slow key.
A job with 16 concurrent calls of 10 ms read 32,000 lines of a file into one checkpoint, which took over 20 s. The limit now
also falls, while any call waits, to the calls that can end within the drain time, times the recent records per call.
Comparing only the number of waiting calls still admitted 13,000 lines: a record that is blocked behind its key has made no
call yet.
