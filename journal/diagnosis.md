# Diagnosis and credentials

## The status said "Healthy" during faults

The diagnosis was the first match of a chain over job-wide averages. It had no input for connectors, coordinators or links, and an average
cannot name a node. It is now a list of findings, each with a cause and nodes, so a second fault is not hidden by the first.

| Question | First attempt | Result |
|---|---|---|
| Is a phase long? | The median over 4 s | Failed in the simulation: a worker paused 95% of the time was "Healthy" after 3.2 s, because slow checkpoints are few. The second-longest duration names it by then. |
| Which worker is lost? | Dead sessions, and incidents only below `cluster.expected-workers` | A new leader has no sessions, and the default expects one worker. Incidents now count for an hour. |
| Is state lost? | Not derivable from lagging shards, which include those that lack only an outbox | Nodes report missing shards. All three replicas must run and agree for 5 s. |
| Is the quorum lost, or the leader cut off? | | A checkpoint that was triggered after the loss and completes proves the cut. |
| Which keys are hot? | One record in 127 | At 500 records/s per task, that is 4 samples. The interval now follows the rate, for about 1,000 samples per second. |

On real processes at 2,000 events/s, on a loaded machine: a killed or paused Kafka was named at the first look, after 4 s, and a worker paused
90% of the time after 2 s. A card with 5% of the events read 68 to 128/s in single seconds. After a wipe of all replicas, the command that the
diagnosis names restored the job.

Open: a connector outage is a finding but no incident, since an incident's gap ends at the next checkpoint. Slow storage is not attributed to one
node. A worker that was lost, returned and then left on request is reported as lost by a later leader, for the rest of that hour.

## Credentials

A handshake carries one proof per line of `cluster.secret`, so the secret rotates in two rolling restarts; proving only the first line would
need three. Three restarts of eight nodes moved a cluster under load to an OpenSSL-issued RSA key with an intermediate authority and to a new
secret. The checker verified the output of all 510,504 records.

A node without `admin.token` derives its admin key from `cluster.secret`. That keeps the coordinators' admin API from such a node, but not the
state: the transport has no roles. Refusing `monitor.token` over plain HTTP would break the scrapers of local clusters, so it is still accepted;
every admin port offers HTTPS instead, and the manual uses only that.

## One slow storage node

Reads avoid a slow node and quorums do not wait for it, so no figure of the job changes.

| Signal | Verdict |
|---|---|
| The node's own fsync time | Misses a slow network and a starved main loop. |
| The workers' read latency per node | An avoided node gets almost no reads, and a job with a warm cache sends none. |
| The time until each node acknowledges a segment | Chosen: each node gets each epoch, also without input. |

The leader takes the median over the workers and then over 5 s, so one worker's slow link or one pause names no node. With 20 to 100 ms of injected
latency, `status` named the node after 3.8 s (58 ms against 5 ms), and was healthy again 3.3 s after the fault. The first simulation test saw no
samples, because simulated workers had a registry that discards timers.

An outage of Kafka becomes an incident only when it has ended: checkpoints continue during it, so the gap between them would have been 100 ms.
