# rules-5: a former leader's unreplicated rule changed earlier answers

**Found by** a model that tested connectors after 0.4.0 (`former_leader_returns_rule.py`). A leader hung with a rule that its follower lacked. The follower led, and both workers read 100. It was then restarted, Kafka elected the former leader, and the same read gave 200.

**Cause.** The leader's log end offset was taken to cover each record with an earlier append time. But another replica keeps its further records until it fetches from the new leader, and Kafka can elect it before that:
as an in-sync replica, or as an eligible one (KIP-966) while fewer than `min.insync.replicas` are in sync.

**Fix.** In each leader epoch after the first, `TruncationCheck` withholds end offsets until that many replicas are in sync, which empties the eligible set, and each has reported a log that is no longer than the leader's.
A replica that the worker cannot reach (broadcast-6) counts after 45 s in sync, since a leader with the default `replica.lag.time.max.ms` drops one that has not fetched by then. A later loss of followers in that epoch stops nothing.

The wait now follows the leader's own `replica.lag.time.max.ms` (`ReplicaLagLookup`). Not covered: an unclean election, and a higher setting that the principal may not read. Late updates are logged and counted.

**Tests.** `ReplicatedTopicTest.confirmsNoAppendsWhileFormerLeaderRemainsEligible`, `TruncationCheckTest`.

**Cost.** After an election or a worker's start, current reads wait while the topic is below `min.insync.replicas`, also on brokers without eligible replicas, and up to 45 s for an unreachable in-sync replica.
