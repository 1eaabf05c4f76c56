# features-14: after a dropped `Backfill` and an added partition, no savepoint could be restored

**Found by** a model's test of rolling features. The restore said "The state has an offset for partition=0 of source='features-replay', which the job's input lacks".

**Cause.** Imports had their own copy of the rule for renamed sources. It took any new partition with the same identity for a rename, and knew neither backfills nor confirmed removals.

**Fix.** Upgrades, restores and imports share `SourceRemovals.findRenamedPosition`, and apply it only to new sources.

**Tests.** `SourceAlignmentTest.takesNoAddedPartitionForRenamedSource` and `refusesRenamedSourceUnlessRemovalIsConfirmed`. The former replaces a case that required the wrong refusal.
If such a source was not removed, `SourceRemovals.findConflict` still refuses the import.

**Cost.** None.
