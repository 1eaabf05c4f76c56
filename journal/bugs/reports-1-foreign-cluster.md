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

**Limits.** The id is not stored with the job: a process that starts while a foreign broker answers at a bootstrap address can begin with that cluster. After Kafka is deliberately replaced, workers need a restart; `status` names both ids.
