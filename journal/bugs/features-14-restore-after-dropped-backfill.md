# features-14: after a dropped `Backfill` and an added partition, no savepoint could be restored

**Found by** a model's test of rolling features. The restore said "The state has an offset for partition=0 of source='features-replay', which the job's input lacks".

**Cause.** Imports had their own copy of the rule for renamed sources. It took any new partition with the same identity for a rename, and knew neither backfills nor confirmed removals.

**Fix.** Upgrades, restores and imports share `SourceRemovals.findRenamedPosition`, and apply it only to new sources.

**Tests.** `ImportedOffsetValidatorTest.takesNoAddedPartitionForRenamedSource` and `refusesRenamedSourceUnlessRemovalIsConfirmed`. The former replaces a case that required the wrong refusal.
If such a source was not removed, `SourceRemovals.findConflict` still refuses the import.

**Second reader** (a model that did not write the change). The deleted case, `a0x b1x`, required the refusal that is this bug when `b` is a dropped backfill, so it had to go.
But the new cases were not as strict: for any other `b` the refusal had moved to `findConflict`, which no test called with that input. `leavesMissingSourceForCheckOfRemovals` now does, and the three are as strict.
That `StateImporter` calls it right after the alignment was read, not tested.

**Cost.** None.
