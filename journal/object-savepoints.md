# Savepoints in object storage

## Problem

A savepoint of 30 TB needed a shared file system, all its bytes passed through commands, and an increment compared all entries of two replicas.

## Options

Only the chosen options were built.

| Question | Option | Verdict |
|---|---|---|
| Sharing runs | Server-side copies | Each savepoint would cost the full size. |
| | References into the base's prefix | Deleting a prefix by hand would damage its successors. |
| | **A pool beside the savepoints, and immutable reference objects** | It needs no lock. Access and replication must cover the parent prefix. |
| Restore | **The command redirects each run request to an object** | Pacing and resuming stay ordinary repair, and the checksums of the parts detect damage. |
| Client | **The AWS SDK in a class loader of its own** | A job may bring another version. |
| Encryption | **AES-GCM per part, with a wrapped data key** | The operator's key never leaves the command. Increments share the data key, so rotation rewraps it and does not replace it. |

## Measurements

`benchmarks/backup-rate CARDS s3`, encrypted, with 96 shards. Three storage nodes, S3Proxy and all other processes shared four cores, at a load average of 45 to 110 on 32 cores.
Times include the start of the command. The size of the runs is derived from the stored size and the first savepoint's ratio of 0.58.

| | 500,000 cards, 0.07 GB | 5 million, 0.67 GB | 5 million again, beside other tests |
|---|---|---|---|
| Create, s | 8.2, 6.8, 7.3 | 8.8, 8.0, 6.3 | 11.6, 10.9, 11.4 |
| Restore, s | 12.9, 11.0, 10.4 | 15.6, 13.1, 10.7 | 21.0, 16.1, 17.1 |
| CPU-seconds of the three nodes: create; restore | | | 10.7, 9.8, 8.9; 27.2, 16.5, 15.0 |
| Bytes that an increment under load read, per byte flushed | 1.15 to 1.21 | 1.09 to 1.10 | 1.09 to 1.11 |

No increment needed a digest. **100 MB/s per node is not shown**: the best runs reached 35 MB/s for a savepoint and 63 MB/s for a restore. By the CPU times, that rate needs 1.5 cores and
0.8 to 1.4 cores of a node. The optimizing compiler cost the command 11 CPU-seconds in the first column, and without it the larger state took 5, so it is off for `s3://`.

Each run killed the command, a worker, a storage node and the leader, once during a savepoint under load and once during a restore without load. Only the killed command had to be repeated.
The kills come 2 to 4 s after the command's start, so some precede the transfer; `ObjectStorageIT` kills a node within an upload.
The benchmark first compared the state only after the last restore, which replaced the results of the other three. It now compares after each, and passed with 4 million cards.

That run had 0.53 GB of runs and 16 cores of a busy machine. Creation took 4.5 to 5.1 s and a restore 8.9 to 9.9 s, which is at most 39 and 60 MB/s per node.
The command used 6 to 7 CPU-seconds without transferring a run, so fixed costs probably dominate at this size. [Ten times the state](thirty-terabytes.md) confirmed that, and met the rate.

## What failed

- A savepoint was listed only after its pin, so an erasure with `--no-wait` in between missed it. It is now listed first. [A later fix](bugs/erasure-race-1-restore-with-stale-manifest.md) replaced that.
- A killed erasure left a decrypted shard in the temporary directory. The next one deletes the stores whose lock is free.
- A command that lost a conflict left its uploads until the next command.

## Open risks

- Only S3Proxy was tested, without network latency.
- An increment does not read the objects that it shares.
