# Publishing with `acks=1`

**Problem.** A broker serves a connection's requests in turn, so each publication waited for the replication of the previous one. After 16 publications, a slow broker also stopped the others' partitions.

| Way to confirm records that only the leader has acknowledged | Verdict |
|---|---|
| A later batch with `acks=all`, twice a second | It blocks the data connection again, and a quiet partition has no later batch. |
| A lookup | It takes four round trips during which the stream sends nothing. It remains the fallback. |
| The high watermark | `Produce` names no leader epoch, so an offset does not identify the record. |
| **The last batch again, with `acks=all`, on the progress record's connection** | Chosen. It costs up to two further batches per partition and second. |

`UnifiedLog.append` returns the offsets of a duplicate among the producer's last five batches, and `ReplicaManager` then waits for the high watermark as for a new batch. A leader that has lost the batch either appends it in sequence or refuses it.
`Partition.maybeIncrementLeaderHW` does not advance below `min.insync.replicas`, so readers see no record that `acks=all` would have refused.

`storeProgress` confirms before it stores, so the engine's stored epoch, which permits trimming, stops and moves, counts only confirmed records. The *visible* epoch now ends at the leader's acknowledgment, one replication early.
Takeovers, streams with a transactional topic, clusters with a Kafka 4.0 broker and backlogs of over 8 MiB publish as before.

**Gain alone.** Three real brokers; a relay delayed the job's and the replicas' traffic by 8 ms each way. One writer announced a publication every 12 ms, without a job, and a consumer checked each record's index.
The figures are the p50 / p99 in ms from the announcement to the consumer, in alternating runs on a busy machine.

| Before | After |
|---|---|
| 53.7 / 91.5 | 47.3 / 65.6 |
| 52.0 / 84.8 | 46.8 / 66.5 |
| 49.6 / 69.7 | 45.5 / 65.4 |

That is less than the modelled 18 ms. A batch that misses a follower's fetch waits for the next one, whichever `acks` it has.

**Faults.** `FaultyBrokerTest.publishesOnceAfterLossOfRecordsThatOnlyLeaderAcknowledged` loses such records with their leader. In the fraud job, a deposed leader and a killed worker left the output exact; that leader's partitions had a gap of 9.5 s, and the others under 0.8 s.

**Remaining.** A lookup, which follows each leader change and recurs once a minute, still delays all partitions of its stream.
