# uploads-2: on SeaweedFS, a schedule failed to delete what it had deleted

**Found by** a model that ran rounds a few seconds apart. A round exited with 1: "Cannot delete ...: ... does not exist". Release 0.4.0 does the same.

**Cause.** SeaweedFS lists a prefix for some time after the deletion of its last object. The schedule took each listed prefix for a savepoint.
It also continued the newest one as an interrupted savepoint, and so reused the name and time of one that the operator had deleted.

**Fix.** A series omits the prefixes without objects.

**Test.** `SavepointSeriesTest.neitherContinuesNorDeletesListedPrefixWithoutObjects`.

**Cost.** Two listings per savepoint of the series and round.
