# First independent check of lanes

A model that wrote none of the [lanes](../lanes.md) compared the changed tests with those of 0.5.0, read the commit and recovery code, and recorded six histories on real processes.
It had about 25 minutes. **It found no lost or repeated result.** The remarks below come from reading; none was reproduced or fixed.

## Histories

Each is `tests/repro/core/random_faults.py --set checkpoint.mode=elastic` for two minutes, with 3 workers and 3 storage nodes at the start, on three shared cores.
The first four ran 8d6a0118, and the last two 0708a533. Later changes of the lanes are not covered.

| Seed | Job | Faults | Input records | Last attempt | Matched lookup keys | Violations |
|---|---|---|---|---|---|---|
| 61001 | One stage | 10 partitions, kills, pauses, a coordinator's old disk, a crash of all nodes | 101,874 | 9 | 2,717 | 0 |
| 61002 | One stage | Shard moves beside kills, a pause and partitions; added workers; a decommission | 239,039 | 7 | 3,161 | 0 |
| 61003 | Two stages, local recovery | Kills, pauses, 5 partitions, an empty disk | 141,820 | 7 | 6,201 | 0 |
| 61004 | One stage, local recovery | 2 empty storage disks beside killed workers; partitions | 171,955 | 14 | 3,639 | 0 |
| 61005 | One stage | 3 losses of the logs of two or three coordinators; 2 restarts with other task counts | 230,573 | 5 | 2,470 | 0 |
| 61006 | One stage | 3 old storage disks beside killed workers; other kills | 144,044 | 18 | 4,269 | 0 |

Not run: power losses, full disks, `random_storage_faults.py`, two faulty disks of one shard, imports, restores, erasures and skips.

### Changes of the checker

It could not check these histories unchanged. The same model made these changes, so they have had no second reader.

| Change | Strictness |
|---|---|
| For a checkpoint that lanes have committed, output may not be visible before the last listing that lacked the checkpoint began. The bound was the completion time. | **Weaker**, as is the guarantee. Its resolution is about 1.5 s, so it cannot detect output that precedes the storage quorum by less, unless a fault then loses that epoch. |
| A `REPLAYED` commit counts as the commit of its offsets. Seed 61001 first gave 816 violations, because only `COMPLETED` counted. | Such commits could advance offsets in 0.5.0 too. The output must follow their completion time, and their offsets may not decrease. |
| A lookup can name a lane's checkpoint, and is compared with the model at its `applied_offsets`. | As strict. A new rule requires all input of a listed `min_checkpoint`. |

With the record of seed 61001, the checker detected a deleted output, a repeated output, arrival times that were 2 s earlier, and removed `applied_offsets`.

## Changed tests, from a5730274 to 8d6a0118

| Test or checker | Verdict |
|---|---|
| `ElasticScenarioTest.commitsNoPartialCheckpointWhileImportMayReplaceJob` | **Deleted.** No scenario was found in which an import or restore replaces a running job with lanes. |
| The chaos tool's `VisibilityCheck` | **Weaker** for lanes: its bound is the previous listing, with a resolution of 500 ms, and 0 if no listing qualifies. |
| `limitsOpenEpochsOfLaggingWorker` and its variant for a guest | **Weaker**: they trust the worker's own report. |
| `LookupReader.checkState` | **Weaker**: it no longer rejects each result before the minimum checkpoint. Another check covers a minimum that an earlier result supplied. |
| `ExchangeLogModel` | Less independent: it uses the product's `LaneSections`. |
| `PromiseChecker`, `LaneObserver`, the planted bugs, `SlowMachines` | As strict or stricter |
| `JobModel` | Changed for skips-2 by the model of this check, so it needs another reader. |

## Code

Read: `leader/seal`, `storage/seal`, `SegmentStager`, `ShardFences`, `ShardVerification`, `LaneRecorder`, `CutPlanner`, `SectionReader`, `SectionServer` and the guards of imports.

1. If two replicas of a shard have old or empty disks, the seal can select an earlier epoch than a lane has published, and does not report lost state.
2. Two replicas that were decommissioned during a partition count as answers of a seal, although they are not fenced.
3. After a seal is overdue by 5 s, `Leader.describeCheckpoint` returns the recorded checkpoint without a flag. `state get` can then be older than the visible output.
4. An overdue seal is reported to commands as `isLogLost`, although no log is lost.

The second is closed: a seal now needs two real answers per replica set. It has no test. On three storage nodes the fault did not reproduce, probably because two lost nodes also stop the backup of the seal's result;
it needs a shard whose lost replicas do not hold shard 0. The first and third are seal-1 and seal-3 of the known issues.
