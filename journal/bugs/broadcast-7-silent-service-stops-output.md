# broadcast-7: a service that turned silent stopped all output for minutes

**Found by** a model's independent test of broadcast state and external calls, with `service_outage_stops_output.py`.

**How it showed.** A service answered 150,000 records at once, and then none. With a timeout of 2 s and 16 calls in flight, no output appeared for 120 s, and the 2,300 pending records needed five minutes.

**Cause.** The fast responses had raised the limit to thousands of records, and a checkpoint waits for each admitted one. Only the queue of one key had a detector. A service that turns slow has the same effect, with `callAsync`, batches and timers too.

**Fix.** `CallRate` measures each name's calls while others wait. If the backlog needs over 5 s in two successive intervals, and the task has four times what the calls now allow, the attempt ends as for
[a slow key](known-16-rollback-of-a-burst.md). The next one makes each call, at the service's rate. A second outage during that replay is rolled back too, once the attempt has committed records.

| Rejected | Reason |
|---|---|
| A deadline for waiting calls | A slow service would get fallbacks for calls that were never made. |
| Admitting only what can time out within a few seconds | That is a few dozen records per round trip, also for a healthy service. It misses calls that follow records without any. |

**Wrong guesses.**

- An interval first ended at any round. One pause of the service then filled two intervals, and caused a rollback. It now ends only with a call.
- A factor of 16 during a replay, against repeated rollbacks, left a second outage at about 250 pending records without one.
- A chained operator with calls of 900 ms was rolled back without any change in the service. Its queue ran empty between epochs, which lifted the limit, and 149 records arrived at a limit of 16.
  The limit now stays while calls take 250 ms, which gave at most 79 in 200 s. Earlier fragments hold further epochs ([known-43](known-43-slow-chained-operator.md)), so a chained job's factor is 12.

**Test.** `SlowServiceScenarioTest` requires output every 8 s with a timeout of 1 s. Its seven bursts and the second outage fail without the detector. The other cases require no rollback for one pause, or for a service that is always slow.

**Cost.** One restart per outage, which repeats the uncommitted calls; that remainder is known-16. A backlog below the factor is still waited for: up to 8 call durations, or 24 in a chained job.
