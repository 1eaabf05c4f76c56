# commits-1: a backup with the list of checkpoints could not be restored

**Found by** a model's independent test of the fix of [trace-3](listed-11-commit-without-backup.md). Release 0.4.0, whose backups lack the list, resumes in the same run.

**Symptom.** A job with 101 sources of one partition, whose names had about 220 bytes, completed 1,015 checkpoints. Then all three coordinators lost their directories.
The job stayed `STARTING`, and the leader logged `Dropping a command of 22256334 bytes` each second. Before that loss, from a backup of 17 MB on, the coordinators held 13 elections in 14 s on an overloaded machine.
Names of 42 bytes suffice with 120 sources and a full list; each topic of a pattern is a source.

**Cause.** The list repeated each source's name in each of up to 4,096 outcomes, and its limit counts offsets, not bytes. The restoration is one log entry of at most 16 MiB.

**Fix.** `StoredHistory` omits a name that repeats the one before it at the same index, in backups and snapshots. If the restoration is still too large, as with long decline reasons or a job near its own limit, it omits the oldest outcomes.
With the fix, the same run had no election before the loss, resumed, and listed over 1,100 checkpoints (one run each).

**Tests.** `ClusterStateTest.restoresAllOutcomesOfJobWithManySourcesInOneCommand` and `restoresNewestOutcomesIfAllExceedCommandSize` fail without it.

**Cost.** Part of coordinator log format 5. A job whose list does not fit loses its oldest outcomes with the logs.
