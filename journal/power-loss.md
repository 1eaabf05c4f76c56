# Power loss and full CPU load

## Problem

SIGKILL keeps the page cache, so it cannot show a missing fsync. The simulation drops unsynced writes, but it replaces the
store, Ratis and the file system. Nothing had run on separate machines with mutual TLS either.

## Method

Three separate virtual machines with 4 cores each ran one coordinator, one storage node and one worker, each machine in its
own zone, set up as `docs/operations/deployment.md` says. A fourth ran Kafka and the checker, and never lost power. The load was
`faults.properties` at 20,000 events/s. A power loss kills a machine's processes without closing their connections, and
drops their unsynced writes. The nodes were started again within about 2 s, except once after 10 s.

A client polled `/checkpoints` every 10 ms and recorded each completed checkpoint. A lost one would show as a later attempt
that reuses its epoch or has lower source offsets. `checker verify` compared all output with the model and with a live
`read_committed` observation.

## Runs

| Commit | Cache, log flush and retention size | Power losses of one machine, of all | Partitions | Input records | Checkpoints seen, lost | `verify` |
|---|---|---|---|---|---|---|
| 45599c4 | 64 MiB each | 2, 6 | 2 | 12.3 million | 5,923, 0 | Passed |
| cc1c7b9 with early repair changes | Defaults; disks limited to 1,500 operations/s | 1, 3 | 0 | 9.9 million | 4,812, 0 | Passed |
| fe9ad80 | 64, 16 and 1 MiB | 1, 4 | 0 | 6.3 million | 3,226, 0 | Passed |
| 17877b4 | 64 MiB each | 1, 5 | 1 | 6.3 million | 2,802, 0 | Passed |

With the small sizes, the metrics showed continuous flushes, compactions and log trimming. Twice all machines lost power
while one was partitioned, so that the last checkpoints were on two replicas only. Twice they did so during a snapshot
import, and once 5 s into their restart. No node exited or reported corruption, and no defect was found in the product.
The deployment page did not say that its example must replace lines of the generated file; it does now.

| Fault | Time between completed checkpoints |
|---|---|
| One machine loses power | 1.4 to 1.9 s, and 0.7 to 1.9 s again when its worker rejoins |
| The same, while another replica still imports snapshots | 10.4 s, and 4.8 s when its worker rejoins |
| One machine is partitioned | 2.8 to 3.8 s |
| All machines lose power | 8.2 to 13.3 s, much of it the start of the JVMs; 17 s for two losses in a row |

The longest gap in an output partition was 29 s, on the limited disks. There the job resumed after 10 s, and then declined
checkpoints for 19 s while it waited for pending records. The likely cause, which was not measured, is that the backlog's
reads met an empty page cache. The processors of such machines vary by up to a factor of 2.

## Control

With the log's fsync removed from 45599c4, one power loss of all machines left every log file empty. All shards lagged and
the job waited, without a new checkpoint. So the method detects a missing fsync, but the record of checkpoints alone does
not: it needs the job to resume and `verify` to pass.

## What these runs cannot show

- These virtual disks keep direct writes without an fsync, never tear a 4 KiB block, and make all creates and renames
  durable at any fsync. A missing directory sync, or a missing fsync after a direct write, would pass.
- Kafka never lost power.

## No false failover at full CPU load

A local cluster (45599c4, default settings, `remote` latency), Kafka and the checker shared one virtual machine with 8 cores.
The load was `faults.properties` at 30,000 events/s for 1,830 s, with `retention-ms=120000`. Eight busy loops of the same
priority took the remaining CPU time, since a backlog for 30 minutes did not fit on the disk. A first run at 50,000 events/s
was ended after 4 minutes for that reason, without a failover.

The cores were 99.9% busy, with a mean load average of 15. The attempt and the term stayed 1, and no worker was declared
dead. The longest gap in an output partition was 839 ms, and the steady-state latency 125 ms (p50) and 209 ms (p99).
`verify --sample 0.05` passed on 55.2 million records. The run preceded the change of storage nodes to G1.
