# Exports and imports by several processes

## Problem

An export had one thread and could not resume. An import had one process, and each replica applied and merged every entry.

## Options

| Question | Option | Verdict |
|---|---|---|
| Source of an export | A pin that the processes share | Not built. A restarted node loses its pins, and a pin of several days can double the disk use. |
| | **A savepoint** | Each key group passes through a temporary store, and the cluster is not involved. |
| Import | Several editors of one attempt | Not built. It changes the commit protocol. |
| | **Convert each file to runs, and restore those** | A later file's runs are newer, so the later line still holds. |
| Division | **A byte-range lock and a result file per part** | A killed process releases its parts at once. A paused one holds them. |

## Measurements

`benchmarks/backup-rate CARDS export`, one run each, one core per process, on cores that the cluster and other tests also used.

| Seconds (CPU-seconds) | 0.34 GB of JSON: 1 process | 4 | 3.2 GB: 1 process | 4 |
|---|---|---|---|---|
| Export from S3 | 22.6 (21) | 16.0 (53) | 62.5 (47) | 39.3 (102) |
| Conversion | 24.5 (24) | 15.7 (54) | 97.9 (88) | 44.0 (141) |
| Load of the runs | 5.9 | | 11.5 | |

**Four processes were 1.6 and 2.2 times as fast as one, against a target of 3.5.** Each further process adds 10 to 18 CPU-seconds, probably for its start and compilation. If that stays constant, 3.5 needs
about 40 GB of JSON for the export and 17 GB for the conversion. [Later runs](thirty-terabytes.md) had up to 12 GB.

A later run with 0.97 GB of JSON, on four cores that the cluster also used, agrees: 21.4 and 12.9 s for the export, and 51.6 and 22.4 s for the conversion. Each further process added 9 to 10 CPU-seconds.

## Kills

The benchmark kills an export and a conversion, and resumes both. It then imports their runs four times, with a kill of the command, a worker, a storage node and the leader, and compares the state after each.
With 1.5 million cards and no input, the state was always unchanged. The kills come 2 to 4 s after the command's start, so some may precede the transfer.

## Open risks

- One thread handles a key group or a file, so the hot card's key group bounds the time.
- Files whose keys are in random order give a run per file and shard.
- The locks were tested on one machine, not on NFS, and no test kills a process within a part.
