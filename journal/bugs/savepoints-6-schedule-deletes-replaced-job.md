# A round that overlapped a replacement deleted the replaced job's only savepoint

**Found by** a model's independent test of release 0.4.0 (savepoints-6).

**Cause.** The scan pinned again when the replaced job's shards vanished, and saved the successor under the former instance's name.

**Fix.** `SavepointWriter` saves only one job instance: that of its series, or of its first pin for `savepoint create`. A savepoint that 0.4.0 has misnamed is no base, does not count, and is not deleted.

**Test.** `ObjectStorageIT.savesNoSuccessorInSeriesOfReplacedJob`, `SavepointSeriesTest.neitherCountsNorDeletesOtherInstanceUnderNameOfSeries`. With the fix reverted, the first fails because the successor is saved.

**Cost.** Such a round fails, and leaves an interrupted savepoint for `savepoint delete`.
