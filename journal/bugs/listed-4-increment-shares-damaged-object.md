# A schedule confirmed S3 increments that shared a damaged object

**Found by** a model's reading of the manual (known4-7), and shown by an independent test (listed-4). After one changed bit, both kept savepoints failed `verify`.

**Cause.** An increment compared only the sizes of its base's objects.

**Fix.** `RunUploader` reads each object that it shares, from the base or an interrupted command, and has a damaged one uploaded again.

**Test.** `SavepointSeriesTest.replacesDamagedObjectOfBase`.

**Not chosen.** An ETag does not change when stored bytes do. The storage nodes could share the reading; that needs a new request and a rate limit, and is speed work.

**Cost.** The command of an S3 increment now reads the whole savepoint through one machine, as that of a directory does. That was not timed; for 30 TB of state it is about 17 TB per round.
