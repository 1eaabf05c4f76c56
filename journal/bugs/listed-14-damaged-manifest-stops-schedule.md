# A damaged manifest failed each later round, or displaced a valid savepoint

**Found by** a model's review (review-15), and shown by an independent test (listed-14).

**Cause.** The series took any file named `manifest.json` for a complete savepoint.

**Fix.** The base is the newest savepoint with an intact manifest. `SeriesVerifier` counts a savepoint only after it has read its manifest and runs, each shared run once.

**Test.** `SavepointSeriesTest.continuesAfterDamagedSavepointAndDoesNotCountIt`.

**Cost.** Each round that may delete reads the runs of the kept savepoints. After a change of key without the former one, up to twice `--keep` savepoints exist.
