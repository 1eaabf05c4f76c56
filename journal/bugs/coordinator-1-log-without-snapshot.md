# coordinator-1 (power-5): a coordinator without its snapshot counted as healthy

**Found by** two models' independent tests, of the coordinators and of power losses.

**Symptom.** With a damaged digest, or a missing or old snapshot, a follower acknowledged entries and never applied them. Once elected, it stopped all jobs.

**Cause.** Ratis takes an unparsable digest for no snapshot, and nothing compared the snapshot's index with the log's.

**Fix.** Each start computes the digests again, since a snapshot has its own checksum. `LogContinuity` then requires that the snapshot and the segments cover every index.
Otherwise the log is moved aside and copied. Failing to keep a copy of a torn segment, as on a full disk, no longer counts as corruption.

**Test.** `RatisLogTest.leadsWithAllMembersAfterDamage`, with `SNAPSHOT_DIGEST` and `MISSING_SNAPSHOTS`.

**Cost.** A start reads the snapshots and the open segment once more; not measured.
