# rules-2: a leader change during a load revived a deleted rule

**Found by** a model that tested connectors after 0.4.0 (`leader_change_misses_tombstone.py`). One worker read "absent", and a restarted one the deleted value.

**Cause.** A load that is shorter than `delete.retention.ms` sees the tombstone of each value that it has read, but only on one replica. Each replica has its own cleaner. The worker read the value from one whose cleaner was behind, and continued on one that had removed the tombstone.

**Fix.** The reader names the replica of each response, by leader epoch and follower. A removal after a change restarts the load. A loaded table already reloads after any removal.

**Tests.** `BroadcastScenarioTest.repeatsLoadThatContinuesOnReplicaWithoutTombstone`, `ReplicatedTopicTest.followsLeaderThroughFailureAndReassignment`.

**Cost.** A leader change can repeat the load of a compacted topic. `SourceOutput` has the further method `reportReplica`.
