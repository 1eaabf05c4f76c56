# Explicit states in the coordinator

**Problem.** `coordinator/leader` had 40 classes in one package. Changes were dispatched by chains of `instanceof` with a silent default.
"Stopped for import" was `STOPPED` with an empty array. Raft entries embedded two records of the admin API, so a new response field changed a stored format.

| Subject | Options | Choice |
|---|---|---|
| Dispatch | A `switch` over types needs Java 21. An enum of kinds needs a cast in each case. | Visitors where each change needs a decision: `ClusterState`, `JobUpdater` and `Leader`. Observers of single changes keep `instanceof`. |
| Lifecycle | Storing the sealed hierarchy needs a migration. Converting inside `TaggedCodec` drops unused fields of old values, which `StoredFormatTest` compares. | `StoredLifecycle` keeps the bytes, and `JobRecord.lifecycle()` returns the sealed state. |
| Transitions | Enforcing the table in `ClusterState` could refuse an entry that an earlier release has applied. | `Lifecycle` documents the table, and the leader plans only those transitions. |
| Responses | | `StoredCheckpoint` and `StoredIncident` are stored, and `Responses` converts them. |

No stored byte has changed: only the members of a sealed hierarchy store their names. `stored-layout.txt` has the new names with the same numbers.

One case differs. An operator's stop of a job that knows no worker process had the same sentinel as a stop for an import. It is now a `StoppedByRequest`, like any other operator's stop.

An import is still a job whose name ends in ` (import)`. That name is its key in commands, backups and the cluster's record, so a flag would only duplicate it.
