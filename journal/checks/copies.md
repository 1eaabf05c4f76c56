# Backup quorums, manifest copies and rolling exports

A model that wrote none of these fixes tested them on real processes at `71fec68e`, on three cores.

| Fix | What ran | Result |
|---|---|---|
| `e5d7f831`, the backup's quorum | `coordinator/random_backup_faults.py`, seeds 1 and 2: ten faults, of which four lose two or three coordinator logs beside a holder that starts 40 s late | No lost, repeated or wrong result, and no hang |
| | The earlier `random_storage_faults.py 71 200 --full-disks`: six faults | Passed |
| | `operator/commands_with_one_storage_node.py`: both cases, the remedy, the control, and an election on 0.4.0 | [copies-2](../bugs/copies-2-no-savepoint-from-last-replica.md) |
| `3a4f9754`, manifest copies | `operator/manifest_copies.py` on SeaweedFS, from a savepoint of 0.4.0: four interrupted erasures, two creations and two deletions | Passed. Its first run wrongly required exit code 0 of a repeated erasure that matches nothing. |
| `c339c20e`, rolling exports | `core/rolling_export_from_release.py`: an upgrade (seed 1), an import (seeds 1 and 2), `--in-place` and the control | The upgrade passed; [copies-1](../bugs/copies-1-rolling-state-imported-by-release.md) |
| `66be3475`, api-6 | `unreadable_keyed_record_stops_job.py` | Passed; other inputs were only read |

If the bucket refuses only the copy, `savepoint create` exits with 1 although the savepoint is complete and verifies, and its repetition is refused. That savepoint has no copy until its next rewrite.

## Second reading of changed tests

| Test | Verdict |
|---|---|
| Those of the four commits, except the next two | As strict, under the new rules |
| `LookupScenarioTest.hedgesAroundPausedReplica` | It covers 20 seeds instead of one, but five may now take up to 150 ms. |
| `ShardMoveTest.restoresLostReplicasOnDecommissionedNodeIfNoOtherCanTakeThem` | It no longer loses two replicas of shard 0, where moves now wait. |
| `SlowMachinesScenarioTest.pausesNoSenderWhileOneWorkerIsPaused` | Stricter: it keeps each former limit, and adds a longer pause and the aligned catch-up. |
| `UnpublishedEpochTest` | It fixes the new rule within 70 epochs. The bound after 1,000 s rose from 4,200 to 4,520 with that rule. |

## Only read, and untried

- A joint move of shard 0 to a decommissioned node, as a last resort, needs only the old quorum. So the quorums before and after its end need not share a node. That was later shown, as [copies-3](../bugs/copies-3-move-to-decommissioned-node.md).
- In a stopped job, a move stays joint, so the wait for a lost target and a second holder is no short window there.
- Not run: schedules and real quotas beside manifest copies, concurrent writers of one copy, the project's S3 test server, several jobs beside a missing quorum, and a watermark that 0.4.0 has lowered.
