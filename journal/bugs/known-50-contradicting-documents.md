# known-50: the documents contradict each other in 15 places

**Found by** a model's listing of the documents' promises.

**Cause.** Pages restated each other's facts in shorter words, and were not updated together.

**Fix.** Each place was compared with the code or the recorded run.

| Place | What the system does |
|---|---|
| X1 | The sink needs Kafka 4.0 and the source 3.1. Exactly once is for `read_committed` consumers. |
| X2 | Only output of completed checkpoints is ever written, so a `read_uncommitted` consumer sees repetitions and nothing else. |
| X3 | `large_values` requires no new attempt. Whether a burst can cost one is known-16, whose entry has the current state. |
| X4 | An outcome never changes. The list keeps the newest 4,096. |
| X5 | The targets are for different clusters: one of six workers, one of two, and a machine that closes no connection. The zone cut's miss is now linked. |
| X6 | The 2 s limit the handover's gap. The wait before it is 1 s, or 10 s for workers that were lost together. |
| X7 | A burst spreads over 600 ms at up to six times `worker.timer-rate`, which is 90,000 timers. One that would exceed 700 ms fires at that rate. The setting said one second. |
| X8 | Unreadable input fails the job. An exception of a function restarts it, except under `keylane run`, which exits. |
| X9 | `worker.show-exception-messages` decides whether a message exists. The dashboard needs `--show-keys` too. |
| X10 | The dashboard's relay is no node, and its token is its own. |
| X11 | `cluster.tls=false` is refused beyond loopback. |
| X12 | A restore lists its savepoint, so only one of 0.1.0 that was never restored must be named. |
| X13 | The exemption also needs stopped checkpoints, and a savepoint has its own rate. |
| X14 | The sizing page had the cores of an earlier full-size run. The two figures for block reads are from different runs. |
| X15 | The profile `remote` is 2 to 10 ms, with 1.2% of the requests at 50 to 60 ms. |

**Test.** None: these are contradictions in prose.
