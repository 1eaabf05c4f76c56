# Reliable channels

## Problem

The transport dropped messages, so five protocols resent on timers. A timer cannot tell a lost message from one that is
still in the local socket's queue. After a stall on a limited link, the copies lengthened the queue that had caused them:
on real machines at 75 MB/s, a pause of 3 s cost 25 s and 180 MB of resends per worker. The simulation had no bandwidth,
so no test could show it.

## Design

One state machine (`protocol/channel`) runs over sockets and over simulated connections, which share a machine's uplink.

| Question | Chosen | Rejected |
|---|---|---|
| Session identity | Sequence numbers from one counter per process. A reset only skips numbers. | Session ids in the handshake: both sides must then agree on each reset. |
| Connections | One per peer and class, in both directions, so that responses carry the acknowledgments | One per direction needs no tie-break, but doubles the small packets, and tools have no listener. |
| A silent connection | Kept while a second one is opened after 1 s | Closing it replays up to a window after each long pause. Waiting for TCP costs its back-off: 6.2 s for a partition of 3.1 s. |
| Stale heartbeats | A session timeout of 0.5 s for that class | Replacing queued messages by type: the transport would have to know each protocol. |
| Full memory | Reset of the largest backlog; senders pace themselves by their backlog | A refusing `sendMessage`: each caller would need a queue of its own. |

## Results

`BandwidthScenarioTest`: two workers at two thirds of their uplinks, storage paused for 3 s, in simulated time. The spare
bandwidth needs up to 6 s for the backlog.

| | Uncommitted input 8 s after the pause | Bytes of one worker, against no pause |
|---|---|---|
| Channels, with write hedges below a backlog of 256 KiB and a resend timer that runs during the backlog | 2.6 s | +10% |
| Channels, no copy behind a backlog | Caught up after 6 s | No more |

## Failures and wrong guesses

- I first let a reset of an exchange session fail the attempt. The simulation refused that in 12 of 1,000 seeds: a network
  fault must not count as a failure of the job. A stream now keeps its frames until the opposite direction confirms them,
  and repeats them after a reset. It has no timer.
- A partition during a handshake blocked the next attempt for 6 s (6 of 100 seeds). A second attempt now starts after 1.5 s.
- When both sides had connected at once and the selected connection broke, each waited for the other to speak on the spare one.

## Open risks

- The backlog includes delivered bytes for up to 300 ms, because an acknowledgment waits for a message to carry it.
- An undecodable message counts as delivered. Otherwise it would be replayed without end.
