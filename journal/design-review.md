# Design review

A model that wrote none of the code compared it with the style guide. The review was short, and mostly mechanical:
scans of the whole tree for unreferenced methods and constants, identifiers in comments that no longer exist, outdated terms,
duplicates and module dependencies. Of the main code, only `ReplayMarks`, `CoordinatorBackups` and most of `RunConsumer`
were read line by line. **The other files still need such a reading.**

The scans found no unreferenced method or constant in `runtime/`. They match names, so they miss an unused method whose name
occurs elsewhere. The longest main file has 434 lines.

## Open findings

| Where | Finding | Proposed change |
|---|---|---|
| `TaskMeters` | The metric label `stage` holds a fragment's index. Elsewhere, as in `keylane_task_stage_sent_bytes_total`, "stage" means writing segments. | Name it `fragment`. That changes users' queries. |
| `CoordinatorBackups` | `deleteBackup` leaves the job's entry in `pendingWrites`. After save, delete, save with a slow disk, the second save joins the first, and the deletion runs last: memory has a backup that the disk lacks. Found by reading; not reproduced, and it needs a backup for a deleted job id. | Queue the deletion as a pending write. |
| `RunConsumer` | Three jobs: queries, copies and the progress of comparisons | Move `UnconfirmedRun` and `compareNextKeys` to their own class. |
| `ReplayMarks.computeRecordLimit` | It considers only a partition's next mark, so a mark of another flow hides the one after it. This affects pacing only. | Test two flows with marks in one partition. |
| `keylane-protocol`, `keylane-storage`, `keylane-store` | Fault injection that only tests call (`SimulatedDisk.corruptLog`, `SimulatedStoreDisk.flipBit`, `SimulatedNetwork.isolateNode`) is in main sources. | A module for the simulated environment |
| `keylane-admin` | The client depends on all of `keylane-coordinator`. | A module for the admin API's types |
| `keylane-transfer` | It depends on `keylane-engine` and `keylane-storage`. | Extract the storage client. |
| `Windows.withOffset`, `KafkaSource.startAtEarliest` | Public methods that no test calls | Add tests. |
| `SingleKeyDriver`, `KeyInterpreter` | 17 identical lines of test code | Drive the fraud job's tests with `JobHarness`. |

Of 466 pairs of similar passages, 450 match in shape only. Among the first eight, the identical ones are the pair above and
two in the Flink peer. The others were not examined.

## Stored formats

`ReleasedDataIT` continues a job from each part of `tests/keylane-end-to-end/fixtures/0.1.0.zip`. That archive has the data
of every versioned stored format of 0.1.0.

| Format | 0.1.0 | Now | Data of 0.1.0 in the archive | Fixture of the new version |
|---|---|---|---|---|
| Cluster manifest, node identity | 1 | 1 | `cluster.json`, `node.identity` | |
| Segment log | 1 | 1 | `storage-N/log` | |
| Fragment watermarks, stream progress | 1 | 1 | Inferred: the job has a chained operator and published output | |
| File sink records and commit record | 1 | 1 | Outboxes, `files/output` | |
| Raft entries and snapshots | 1 | 2 | `coordinator-N/raft`; also `version-1-values.tsv` of `StoredFormatTest` | Only the field layout, `stored-layout.txt` |
| Store manifest | 3 | 4 | `storage-N/store` | None |
| Outbox | 1 | 2 | The unpublished output of both clusters | None |
| Kafka sink records, progress record | 1 | 2 | `kafka/cluster`, `kafka/kafka` | None |
| Savepoint manifest | 1 | 2 | `files/savepoint` | None |
| Export | 1 | 2 | `files/export.jsonl` | None |
| Savepoint run files, coordinator backups | | New | | None |

So no stored data makes a later release keep reading the new versions. `fixtures/create` must write a second archive from the
final build, and `ReleasedDataIT`, which names one archive, must run on both.

## A second reading

It covered the new classes of flow control, `AlignmentTracker`, `HedgePolicy` and `RestoreScheduler`, and found no wrong result.

- Flow control is no longer one controller in one unit. `DrainBudget`, `LargeWrites`, `ReadSlots`, `ReplayMarks` and `OverloadDetector` each add a limit, in bytes or in records.
- `HedgePolicy` had two jobs; its budget is now `HedgeBudget`.
- `CheckpointInterval` sorts 1,000 samples at each checkpoint, and `AttemptScheduler` recognizes a rebalance by the text of its cause.
- With state on the device, one read in 40 may be hedged, and the injected tail alone needs half of that. An exhausted budget is an untested explanation of the scale model's p99.
