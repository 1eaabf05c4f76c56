# Transport

## Problem

About 500 bytes per event cross the network, and all processes together have about 12 us of CPU per event.

## Design

- The state machines' main loop is the Netty thread that owns the sockets, so a received message changes no thread.
- The sender encodes, checksums and copies into direct memory on its own thread. The main loop writes all queued frames
  with one flush. There are two copies in user space on each side.
- The main loop has its own action queue, drained for 200 us at a time, so that an action that resubmits itself cannot
  keep Netty from polling sockets.
- The frame header has its own checksum. Otherwise a corrupt length makes the receiver consume pings as payload, and the
  connection looks alive while it delivers nothing.
- Message tags are checksums of class names. A table of numbers is 3 bytes shorter, but can lack an entry.
- A loopback cluster without TLS runs an HMAC challenge and response. A token in the hello would go to any local user
  who binds the port of a dead node.

## Measurements

`TransportBenchmark` (test sources of `keylane-node`): CPU of sender and receiver together, in us per message plus its
empty acknowledgment. Loopback, epoll, BoringSSL, parallel collector, three runs each. The machine (AMD EPYC, 32 virtual
cores) was shared with builds, and the four columns ran concurrently, so differences under 2x mean little.

| Payload, in flight | JDK 17 plain | JDK 17 TLS | JDK 25 plain | JDK 25 TLS |
|---|---|---|---|---|
| 64 B, 32 | 4.7 to 9.2 | 4.4 to 6.7 | 4.5 to 4.9 | 4.9 to 6.7 |
| 4 KiB, 32 | 8.0 to 8.5 | 9.3 to 10.1 | 7.5 to 8.9 | 9.8 to 10.7 |
| 4 KiB, 1 | 81 to 100 | 91 to 117 | 74 to 94 | 105 to 217 |
| 1 MiB, 4 | 800 to 1,350 | 2,010 to 2,580 | 2,040 to 2,530 | 2,080 to 2,660 |

Bytes cost 0.8 to 2.5 ns each, or 0.4 to 1.3 us per event. A round trip between idle threads costs as much as 40 KB or
more, so the number of read requests and responses per second matters more than their size.

## Polling under load

A worker's main loop took 2.2 us per event at 2,700 wake-ups a second, 62% of it in system calls. Under load it now sleeps
for `node.poll-interval` between polls, so neither packets nor tasks wake it. One cluster at 170,000 events/s on 8 busy
cores, with a different interval on each node; us per event, scaled to all nodes of the role:

| Interval | 0 | 1 ms | 2 ms |
|---|---|---|---|
| Storage main loop (wake-ups a second) | 4.20 (851) | 4.12 (732) | 3.88 (496) |
| Worker main loop | 2.34 (1,257) | | 2.01 (502) |

I had expected over 1 us. Threads that wait for a core already batch their work, and most of the cost is per message: each
pass starts with cold caches. I also assumed that a socket buffer holds a whole stage request. It does not, and the sleeps
added 18 ms to each one until the loop stayed awake during a large message (commit `8eee766`).

## What did not help

The guess was that large frames pay for fresh direct memory. Plain, at a higher machine load, in us per 1 MiB message:

| Variant | JDK 17 | JDK 25 |
|---|---|---|
| Default allocator, one buffer per frame (kept) | 2,060 to 2,460 | 2,460 to 3,110 |
| Netty's pooled allocator | 1,980 to 2,640 | 1,840 to 2,640 |
| Frames split into 128 KiB buffers | 2,110 to 2,690 | 1,710 to 2,410 |

JDK 17 gained nothing. The gain on JDK 25 did not repeat with 6 MiB messages (7.2 to 15.1 ms unsplit, 7.9 to 15.0 ms
split). Neither variant was kept. The per-byte cost has not been profiled, nor measured on idle cores.
