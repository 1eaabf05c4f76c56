# Slow and partly connected nodes

A node that kept reporting to the leader, but could not do its work, stopped the job for as long as its fault lasted. A
worker that kept failing caused 20 attempts a minute. All figures here are single verified runs of the fraud job with four
workers of three tasks, on one machine that other work overloaded.

## Finding a slow worker

| Signal | Verdict |
|---|---|
| The worker that finishes a checkpoint phase last | Also true of the worker with the hot key, which would be excluded again after each move. |
| Busy time per record | A hot key with an expensive or blocking function looks the same. |
| Lateness of a periodic timer | Sees stops, throttling and collections. It misses competing processes, because the scheduler prefers a thread that has slept. |
| CPU time against run queue delay (`schedstat`) | Sees competing processes and throttling, but no stops. |

The speed is the lower of the last two. A slow worker loses all its tasks instead of a share: each checkpoint waits for its
pauses, however few key groups it has. An idle process that is throttled looks healthy, so it must pass a speed test.

The first version excluded a wrong worker once. A storage cut delayed the job, and an unrelated worker with 0.23 cores
measured 32% of the others' speed. Speed now counts only if no broken connection explains the delay, and is damped so that
it takes more than one waiting thread.

Two attempts to starve a worker by pinning it beside 6 to 8 busy loops failed: it still got the 0.23 cores that it needed,
the p99 hardly changed, and it was not excluded. A CPU quota did starve it.

## Connectivity

Workers report, and the leader selects a greedy vertex cover of the broken links. The first real one-way cut from storage
was never detected, although its simulated case passed. The injected fault let handshakes through, so each new connection
counted as healthy for two seconds. A connection now counts once the peer has sent a second packet, which a deaf one never does.

A path that drops only large packets passed that test on each new connection, since acknowledgments are small, and the simulated job stalled for
good. A connection must now also deliver the first message that it replays. The channel for segments is probed too, while it has a backlog.

Followers count the nodes that they hear, and the leader transfers to one that hears more. Stepping down was the
alternative; it needs an election timeout, and the same node can win again. A returning zone once reached a follower half a second before the leader,
which moved the leadership for nothing. The short confirmation now applies only after the leader has lost a node, or has just been elected.
At full size, two half-connected storage nodes moved it twice in 2 s. A coordinator now keeps its doubling delay while it follows; without that, a simulated
node that each leader loses caused 61 changes in 90 s.

## Readmission

The delay derives from replicated incidents, so a leader change does not reset it. With delays of 0, 15 and 45 s, and a
reset after 20 s without a failure, one worker causes at most about six attempts a minute. At first, crashes of the whole
cluster counted against each worker, and a chaos run kept one out for 5 minutes. They now reset the delay, and its limit is 2 minutes.

## False deaths

Doubling the workers on the same machines made some miss the timeout, and each new attempt added load. A longer timeout for
all would slow each real failover. It is now extended only for 10 s after the job has grown or reports have been late.
Going from 10 to 20 workers of 50 tasks on one overloaded machine, at 2,000 events/s, took one handover with a gap of at most
1.8 s, and declared nobody dead. The earlier build was not run there, so that run does not show that the extension was needed.

For 30 minutes, three workers and three storage nodes shared one core with four busy loops, and one card had half of the
events. No worker was excluded. The leader changed once, when the whole machine stalled for over 10 s.

## The gap after a kill

One run with three workers, on a busy machine, had a gap of 1,055 ms:

| Step | ms | Change |
|---|---|---|
| The connection closes, and the leader waits for a report | 444 | A connection that is still refused after 30 ms ends the wait. |
| Raft commit and assignment | 35 to 45 | None |
| Takeover of the output, during which the tasks start and drain their first epochs | 570 | None. A wall-clock profile showed only round trips to Kafka. |

The next two runs had gaps of 441 and 447 ms. A shorter timeout for every closed connection was the alternative, but a live worker needs a TLS handshake and a
report to answer it. A machine that vanishes closes nothing, and still costs the failure timeout. In these runs, a defect made all topics use transactions.

## A returning zone

Its workers pass their probes seconds apart, so a join delay of 1 s caused two handovers. Workers whose incidents are at most 5 s apart now wait 10 s after the last return.
Waiting until all of them have returned would need a timeout anyway, for one that never does.

## Caches after a failure

Surviving tasks keep their key groups, so one pass over the cache can drop what later epochs wrote and keep the rest. An
entry with an uncommitted write is dropped, not reverted, so each hot key costs one read. Timers and scanned ranges are
loaded again. The lost worker's input is shuffled until a worker joins, which restores the even layout. In
`CacheRetentionScenarioTest`, the survivor reads only the lost worker's keys.

## Results

| Fault | Reaction after | Output gap |
|---|---|---|
| Stopped 95% of each second | 4.0 s; p99 normal 1 s later | 1.2 s |
| CPU quota of 0.05 cores, a sixth of its need | 4.6 s; p99 normal 4 s later | 1.6 s |
| Cannot send to two storage nodes | | 3.5 s |
| Does not hear one peer | | 1.4 s |
| The leader cannot send to any worker | No new attempt | 2.2 s |
| Cut off from Kafka only | | 3.7 s |
| The leader, a storage node and a worker stop together | | 2.3 s |
| Killed, without / with retained caches (10,000 / 50,000 events/s) | p99 normal after 1 s | 0.6 / 0.7 s |

The state of these runs is too small to show what retained caches gain.

## Open risks

- A path that drops only large packets was tested only in the simulation.
- Time that a hypervisor steals is seen only as timer lateness. At full size, the reader of the hot partition lost 1.0 to 1.9 of its 4 cores for 5 minutes, which is
  above the threshold of 40% anyway. It was not excluded, and the job fell 100 s behind. A higher threshold was not tried: stolen time cannot be injected to test it.
- Workers that are killed more than 30 ms apart can cost one attempt each.
