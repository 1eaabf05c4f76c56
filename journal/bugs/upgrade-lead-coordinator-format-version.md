# Coordinator data gained fields without a new version

**Found by** a model's review of the stored formats before the release.

**Symptom.** Release 0.2.0 misread nothing on directories that this release had written, but it refused them late. Its coordinators held an election and appended to their logs. Then two exited with "Unexpected failure" and the number of an unknown field, and the third ran on.
A storage node kept running and reported a failed disk.

**Cause.** Raft entries and snapshots kept version 2, and relied on the codec's refusal of unknown fields. Each format was checked only when its first value was read.

**Fix.** Entries and snapshots have version 3, and version 2 is still read. `node.identity` has version 2, which a node writes over version 1 before it opens anything else. Release 0.2.0 checks that file first, so each of its nodes now exits with "belongs to another cluster, node or version", and changes no file.

**Tests.** `StoredFormatTest.readsVersion2AndWritesVersionThatItsReleaseRefuses` and `NodeProcessTest.raisesFormatVersionOfDirectoryOfEarlierRelease`.

**Cost.** Two synced writes at the first start.
