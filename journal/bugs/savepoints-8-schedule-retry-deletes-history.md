# One undeletable savepoint made a schedule delete its history

**Found by** a model's independent test of release 0.4.0 (savepoints-8). One old savepoint had a text file, and the others vanished at one per minute.

**Cause.** A failed deletion counted as a failed round, which was repeated within a minute.

**Fix.** `SavepointSeries.deleteExpired` returns its failures, and continues with the other savepoints. A round that has its savepoint is not repeated, and does not end the service. A failed collection after an S3 manifest no longer fails the savepoint, and an interrupted savepoint with a foreign file no longer fails each round.

**Test.** `SavepointSeriesTest.reportsUndeletableSavepointAndDeletesOlderOnes`.

**Cost.** Without `--interval`, the exit code is still 1, so a caller that repeats failed commands takes further rounds.
