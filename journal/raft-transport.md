# Ratis over the node transport, and the restart rule

## Problem

Ratis on gRPC needs its own port, TLS setup and fault injection, and costs 10 to 15 ms of CPU per commit over three
nodes. It also lets a node with an old disk vote at once, which loses committed entries.

## Decision

`TransportRpc` implements Ratis's RPC interface with `RaftMessage`. The restart rule (`RestartGuard`) is then a filter
on those messages. The alternative, rejoining under a new peer id, needs a leader to change the configuration, so it has
no answer for a cold start. It was not built.

A restarted node must reach the leader's *last* entry at the time of the restart, not its commit index. The leader may
still count an acknowledgment that the node gave before it lost its disk.

`RatisLogTest.losesCommandsWithoutRestartRule` runs the old-disk scenario with the guard open: all 10 commands that were
committed after the copy are lost. With the guard, none is.

## What the Ratis 3.3.0 source showed

| Behavior | Consequence | Handling |
|---|---|---|
| `matchIndex` only grows, and after an inconsistency the leader returns to `matchIndex + 1` | A follower whose log went backwards is not repaired under an idle leader | Reset it through `FollowerInfo.setSnapshotIndex`. Without that line, all 5 tests of this case time out. |
| `LeaderState.restart` creates a new `FollowerInfo`, but the commit calculation caches the old one | Restarting the appender would leave that follower uncounted | Not used |
| A candidate with commits ignores votes from empty logs | Two empty disks block all elections | The last entry is cleared from the replies of a unanimous vote |
| A leader that lost its majority does not stand for 10 s | A 10 s stall if it has the only complete log | Two election timeouts |
| A process pause of 60 s closes the server | A paused coordinator never returns | Threshold of one year |
| Each commit appends a metadata entry | Two appends and fsyncs per commit | Off |
| `RaftServer.submitClientRequestAsync` waits for a pool thread that takes the server lock | The main loop blocks; the first version did this | Submitted to the division, on the serving thread |

## Measurements

`CoordinatorBenchmark` (test sources): three processes, JDK 17, serial collector, no TLS, two scripted workers, three
scripted storage nodes, 32 partitions, 50 ms interval. CPU is the sum over the three processes, in consecutive 15 s
windows from the start. The machine (32 virtual cores) had a load average of 30 to 75, and one wake-up of an idle thread
cost about 170 us, so the figures are high. Each row is one run; the first two ran at the same time.

| Variant | ms of CPU per second, windows 1 to 5 | Stopped job | Per commit, above a stopped job |
|---|---|---|---|
| Default JIT | 808, 629, 498, 421, 397 | 159 | 12.2 ms |
| `-XX:TieredStopAtLevel=1` | 619, 377, 318, 269, 254 | 92 | 8.3 ms |
| The same, proposals on the serving thread | 773, 442, 290, 277, 264 | 85 | 9.3 ms |
| The same, `-XX:CompileThresholdScaling=0.1` | 507, 373, 293, 275, 265 | 81 | 9.6 ms |

The guess was that gRPC caused most of the cost. These figures do not show that, and gRPC was not run under the same
load. At 20 commits per second, the cost is thread wake-ups on cold caches, and code that stays in the profiling tier or
in the C2 queue for minutes. Stopping at C1 is the one clear gain. With a stopped job, most of the CPU is in the main
loops, which wake for each node's report, on followers too.

Not built: sending reports to followers less often, and sending entries to the second follower in batches, which would
make commit latency depend on one fixed follower.

## Failover

From SIGKILL of the leader to the next completed checkpoint, in two runs at a load average of 55 to 75: 1885, 784, 1282,
2352, 1115 ms and 1307, 1166, 949, 775, 1045 ms. None caused a new attempt. In the two slowest, the term rose by 2: the
first election failed, probably on a split vote.

With all processes on 2 cores beside 8 busy loops, the leader changed twice in the first 3 s after the first election,
and then not for the remaining 100 s. No worker was declared dead. One failover there took at most 3.8 s.

## Requests on reliable channels

Each request used to be repeated every 100 ms until it was answered, also after channels had become reliable, so a slow fsync multiplied the appends. A peer that cannot serve a
request now refuses it, and the caller repeats it after a refusal or a session reset. It still does so after 1 s, because it is not told when a reset at the peer discards the reply.
