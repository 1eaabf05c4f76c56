# Test of the fixes of savepoints, schedules and erasure

A model that wrote none of them read the changes, and ran local clusters with the project's S3 server behind a proxy. The machine was overloaded, so nothing was timed.

| Tried | Count | Result |
|---|---|---|
| Three loops of schedules, deletions and erasures on one encrypted S3 series under load, then exports against the input | 49 commands; 27 kills, 50 lost responses, 76 delays, 28 errors 503 | 12 confirmed; the 3 kept ones were exact |
| The same in a directory, with the fix of operator-6 | 46 commands, 32 kills | 3 confirmed; the 2 that remained were exact |
| Damage before a round (a run's header, middle or length; a manifest's first sector), in a directory and in encrypted S3 | 8 rounds | [buckets-1](../bugs/buckets-1-zeroed-manifest-stops-schedule.md) in 2 |
| Encrypted series of 0.4.0 with a deferred erasure, then an upgrade, a rotated key, a round on the stopped cluster and an erasure | 2 runs, each with 5 exports; 1 restore | Exact |
| Schedules with a coordinator's file or without the job's classes; `keylane backup`; a plain series that gets a key; an erasure in both kinds | 7 commands | All succeeded |

It also fixed [operator-6](../bugs/operator-6-failed-round-fills-backup-disk.md) in directories, and wrote expected failures for the remaining limits, which the entries of their ids describe.

**Changed tests.** They are as strict as before. `TemporaryStoreTest` now expects a running store's directory to exist instead of having files, and a new test covers its emptiness.

**The model of `SharedStorePropertyTest`** is sound for what it checks: after each write, each confirmed savepoint has its manifest and objects. It is weak as evidence:

- By its author's table, the 60 default seeds miss both planted bugs of the announcement protocol, and find four others with one seed each. `BucketRaceTest` guards the protocol.
- It restores content only at the end, and allows the loss of each key that any erasure has requested under that savepoint's name, also from an earlier savepoint.
- Its corrected count for `--keep` ignores rounds older than one that the operator has deleted. That is justified, since no round can see a later deletion.
- It does not check that erased bytes leave the pool before the final deletion, and has no directories, encryption, damage, registry or `SavepointWriter`.

**Not tried.** Assistants beside kills, multipart uploads, a node without S3, 409, renamed jobs and operators, large erasures, a manifest whose read fails with EIO, and other S3 servers.
