# Torn Raft tails and the loss of two coordinators

## Torn tails

Half of a last entry on all three coordinators made each discard its whole log. Ratis 3.3.0 ignores a partial entry only
if the file ends in it. It preallocates zeros, so after a power loss the entry has its full length and a wrong checksum.

| Option | Verdict |
|---|---|
| Ratis's `WARN_AND_RETURN` corruption policy | It also applies to closed segments, where it leaves a gap in the log. |
| Truncate only if nothing but zeros follows | Sectors reach the disk in any order, so a torn write can have data after a hole. |
| Truncate the open segment at its first invalid entry, and keep the original | Chosen. If the entry was acknowledged, the result is an old disk, which the restart rule already covers. |

`RatisLogTest.keepsCommandsAfterTornWriteOnAllNodes` covers half an entry, garbage, a hole, a next segment whose
predecessor's rename was lost, and empty or temporary metadata files.

## Two lost coordinators

A commit is on two coordinators. If those two are lost, storage has applied a checkpoint whose source offsets nobody
knows, and all state was unusable.

| Option | Verdict |
|---|---|
| Wait for all live coordinators before announcing a commit | Adds the slowest fsync to each checkpoint, and does not help if the survivor was down. |
| Rebuild the record from the workers' memory | Lost when workers restart, and needs code for each field of the job. |
| Put offsets into each task's segment | Durable with no window, but attempts, placement and the catalog would need the same, and recovery would read all shards. |
| Send the encoded commands to three storage nodes | Chosen: three more messages per commit, no added latency, and no knowledge of the fields. |

## When a backup reaches the disk

At first a holder wrote its backup only once it had stopped changing. With the second half of the last complete entry zeroed on all three
coordinators, the job then stayed `FAILED` if all nodes had been killed together.

| Option | Verdict |
|---|---|
| Write when idle for 500 ms | Free, but loses each race with a simultaneous kill. |
| Put the entries into the segment log | Shares an fsync only if the entry waits for the next segments, and the log is trimmed independently of the backup's base. |
| Announce a commit after a holder has synced it | No window, but one more fsync in each checkpoint's latency, for disks that lose synced writes. |
| Append and sync each entry on a separate thread | Chosen: one small fsync per commit on three nodes, which nothing waits for. |

The leader used to restore the first backup that arrived. It now waits until each reported position has arrived, and up to 30 s for a holder that
has not reported at all.

On a local cluster at 1,500 events/s, all eight nodes were killed together five times, and the last entry was halved on all coordinators each time.
The checker verified all output. With the backups deleted too, the job failed, and the command in its message restored it from a savepoint.

Open risks: the job still stops if all three holders lose power during the one fsync after a commit that all logs then lose, and another node has already
stored or published its effects. Checkpoint history and decommissioning marks are not backed up. If all three logs are lost, a job is restored only
if it gets its former id again, which holds for a cluster with one job.
