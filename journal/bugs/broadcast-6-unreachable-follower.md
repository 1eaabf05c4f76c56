# broadcast-6: one unreachable Kafka follower stopped a job

**Found by** a model that tested broadcast state in 0.4.0 (`unreachable_follower_stops_job.py`). With one of three in-sync replicas unreachable, no output appeared.

**Cause.** Readers confirmed offsets as if `min.insync.replicas` were 1, which needs all in-sync replicas.

**Fix.** While an in-sync replica does not answer, `MinInSyncLookup` reads the topic's setting, and either rule confirms. That covers end offsets, the confirmation of leaders and the samples of a merge. Without DescribeConfigs, which input topics do not require, the former rule remains.

**Tests.** `ReplicatedTopicTest.confirmsEndOffsetWhileOneOfTwoFollowersIsUnreachable`.

**Cost.** One request per topic and worker every 2 s during the fault.
