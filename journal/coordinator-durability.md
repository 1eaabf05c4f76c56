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

A holder writes its backup only once it has stopped changing, so a running job pays no fsync.

Open risks: if the three holders lose power together with both coordinators, their backups are stale, and the job stops as
before. Checkpoint history and decommissioning marks are not backed up. If all three logs are lost, a job is restored only
if it gets its former id again, which holds for a cluster with one job.

The first risk was reproduced on a local cluster, by zeroing the second half of the last complete entry on all three coordinators.
The job recovered if the storage nodes kept running, or were killed 2 s after the coordinators. If all nodes were killed together, it
stayed `FAILED` with "lost committed log entries", and `state export` was refused. A power loss has this effect only on disks that
lose synced writes. Half an entry after the last complete one was truncated, also with all nodes killed together.
