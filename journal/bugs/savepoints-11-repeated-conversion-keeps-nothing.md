# A repeated conversion kept none of its work

**Found by** a model's independent test of release 0.4.0 (savepoints-11). Three equal commands left 4, 8 and 12 runs.

**Cause.** An added rolling state's mark may depend on the command's time, and the catalog with that mark identified the input.

**Fix.** The identity uses the catalog at time 0. The load of converted runs is identified by its files and runs, instead of a manifest with that catalog.

**Test.** `ExportedRollingStatesTest.identifiesFilesEquallyInLaterCommand`.

**Cost.** None.
