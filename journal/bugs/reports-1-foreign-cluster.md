# A broker of another cluster changed the job's metadata

**Found by** a model's test of public reports (KAFKA-20246).

**Symptom.** Another cluster answered for 5 s at a killed broker's address. The job failed with "was recreated", or stored output with that cluster's partition count.

**Cause.** Nothing compared cluster ids. The `ManualMetadataUpdater` has none, so `NetworkClient` did not ask brokers for the check of KIP-1242 either.

| Option | Result |
|---|---|
| Compare ids in the metadata thread | Rejected: requests that name a topic, such as `ListOffsets`, still reach the other cluster on their own connections. |
| KIP-1242 alone | Rejected: brokers before 4.4 lack it, bootstrap connections skip it, and two properties turn it off. |
| One `Metadata` request without topics on each new socket, and KIP-1242 for the node id | Chosen. It costs one round trip per socket. |

**Fix.** A process keeps the first cluster id for each set of client properties, and `BrokerConnection` sends no call before the broker has reported it. Additional connections to a broker now have its real node id, spelled `+1` and `+01`.
On a mismatch, `NetworkClient` disconnects all nodes that the updater lists, so it lists only the rejected socket.

**Test.** `ForeignClusterTest`, with and without the broker's check.

## Independent attempt: the foreign broker answers when a worker starts

| Scenario, with real processes | Before | Fix | Test |
|---|---|---|---|
| A worker is added while the sink's own bootstrap address leads to another cluster | **Wrong result:** 35 of 60 results went to that cluster, and the job stayed `RUNNING`. A new stream has no progress record whose absence would stop it. | A registration has `Destination.getSystemId`, and the coordinator admits only workers with equal ids. | `JobVersionTest` |
| The job restarts while the fastest of three bootstrap addresses does | The job failed with "The input was replaced". | A process selects the cluster that most bootstrap servers report, and waits during a tie. | `ForeignClusterTest` |

Rejected: the id as part of the graph fingerprint, which unaligned checkpoints store and whose refusal names another cause; and a stored id, which would need a command for a deliberate replacement. If all workers reach another output cluster, the missing progress record already stops the job.

**Limits.** A process still begins with a foreign cluster that has most of the bootstrap servers that answer within 4 s, such as the only one. A first limit of 1 s failed on overloaded cores. That worker is refused, or fails the job until it restarts. A new job has nothing to compare with. After Kafka is deliberately replaced, workers need a restart; `status` names both ids.
