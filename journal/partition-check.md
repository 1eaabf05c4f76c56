# The check for added partitions

**Problem.** Added partitions move keys, so no checkpoint may cover a record that is newer than a partition which the job does not read. 0.5.0 withheld each response until all brokers
had denied a further partition. At full size, about 40 ms of unread input were attributed to that, without a trace.

**Trace.** Four brokers on one machine ran the fraud job with two workers. The fourth had no partition, and answered 30 ms late. Each cell has the p50 / p99 in ms; the ranges are over three runs.

| | A check | A response's wait |
|---|---|---|
| 0.5.0, no slow broker | 4 to 7 / 23 to 31 | 5 to 9 / 26 to 42 |
| 0.5.0, one slow broker | 37 to 40 / 57 to 69 | 57 to 61 / 89 to 108 |
| Now, one slow broker | 10 / 64 to 71 | 0; the check overlaps with the drain |

A response waited for the running check and then for its own, so for 1.5 times the slowest broker's response time. The last p99 probably comes from checks that the slow broker forwarded. That build selected another broker
at random after each check of over 20 ms, and closed a connection whose request had lost. With TLS, the setup alone could have repeated that, so it now takes four such checks, and connections stay open.

**End to end, the gain was not resolved.** With the slow broker, the scores' p50 was 190, 244 and 180 ms before, and 161, 182 and 197 after, alternately and verified. The p99 was 317, 416 and 291, and 332, 377 and 328.
All processes shared four cores of a busy machine, on which runs of one build differed by 90 ms. The second build also had other changes since 0.5.0.

## Design

- **The check holds the epoch, not the records.** `SourceOutput.holdCheckpoint` is an offer that an output may refuse. So a wrapper that does not forward it stays correct, and its reader waits as before.
  The task withholds its own acknowledgment, which needs neither a coordinator nor a checkpoint mode.
- **One check per epoch,** which starts at the barrier. Checks are also a quarter of a millisecond per partition apart: with 100 partitions, 50 workers send at most 2,000 per second. The controller's load at that rate is not measured.
- **A found partition fails the task,** and so does no answer within 4 s. Waiting for the handover instead would stall all output until that times out.
  A backlog, the first response of an attempt, a backfill and a chained job are not read early, so the rollback does not repeat.
- **The controller first.** `DescribeQuorum` gives the committed metadata offset. If it has not moved since a broker's denial, that is the whole check.

## Wrong guess: a broker with the controller's whole log knows the partition

The plan was to reuse the fallback of 0.5.0, which asked a broker that the controller reported as caught up. But the controller knows only what a broker has *fetched*. That was a documented gap of a rare path, and would have become the normal one.

No request lets a client without Alter ask the controller about a partition. But `ApiVersions` reports a broker's *applied* offset: `KRaftMetadataCache.features` uses its image's highest offset as the epoch of the finalized features,
and `ReplicaManager.getPartitionOrError` reads the same cache. So the check sends both requests on one connection, and compares the offsets. If a later Kafka reports a lower epoch, the check falls back to all brokers.
A report also counts only if a majority of the voters has fetched within 1 s, because a replaced controller answers until it resigns.

`ReplicatedTopicTest.findsPartitionThatOnlyOneDelayedBrokerHasApplied` covers the closed gap. In a run with real processes, workers were paused across an addition: the job rolled back once, and 394 moved cards kept their order.
