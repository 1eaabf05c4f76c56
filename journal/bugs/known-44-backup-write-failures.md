# known-44, known-7: failed, malformed and reordered writes of the coordinators' backup

**Found by** a model's review of the code. No run had shown them.

| Lead | Result |
|---|---|
| A failed write is only logged | Confirmed. An idle or stopped job sends no further commit, so the backup stayed in memory, and the node reported it. The write is now repeated every 500 ms, and the node reports a disk failure until it succeeds, so that the backup moves with shard 0. |
| A deletion can overtake a save | Confirmed. A save joined one that was queued before the deletion, so the file was deleted last. A deletion is now a queued write like the others. |
| A malformed record discards the rest of its file | No loss follows. Entries are changes, so none can be applied after a gap. The node reports the shorter position, the leader replaces the file, and a restoration takes the newest of three copies. If all are short, the nodes are ahead of it, and the job is `FAILED` instead of wrong. |

**Tests.** `CoordinatorBackupsTest`: `reportsFailedWriteAndRepeatsItWithoutFurtherCommit`, `savesBackupThatFollowsQueuedSaveAndDeletion`.
`CoordinatorLossScenarioTest.continuesWhenTwoBackupsHaveMalformedRecord` covers the third lead, and passes without a change.

**Cost.** A node that cannot write a backup counts as one with a failed disk.
