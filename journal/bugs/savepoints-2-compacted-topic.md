# savepoints-2: a portable savepoint of a compacted topic translated to an earlier offset

**Found by** a model's test of savepoints. The cleaner had removed the last records that a stopped job had read, and the restored job applied them again.

**Cause.** The fingerprint took any gap before the offset for markers and aborted records.

**Fix.** `OffsetFingerprints` reads the raw batches, and requires a marker or record at each offset from the last committed one on. Otherwise `--portable` fails before it writes anything.
If compaction or retention may have removed earlier records with the last timestamp, their count proves nothing. The fingerprint then names only the last record, which must be unique in the mirror.
A job that has read nothing is refused on a mirror whose first records have expired.

**Wrong guess.** A fetch below the log start seemed to show the gap. It returns the whole first batch, deleted records included, so the log start is compared too.

**Limit.** A fingerprint of 0.4.0 does not show this fault. The upgrade steps ask for a new savepoint.

**Tests.** `OffsetFingerprintsTest.refusesOffsetWhoseLastRecordsWereCompacted`, `findsOffsetAfterRetentionHasRemovedRecordsWithItsTimestamp` and `refusesStartOfMirrorWithExpiredRecords`.

**Cost.** The last records are read twice. A job behind the cleaner has no portable savepoint until it catches up.
