# A corrected backfill offset was ignored

**Found by** a model's test of the listed issues (listed-20). An upgrade changed a running backfill's offset from 400 to 0, and the state became complete with 1,601 of 2,001 records.

**Cause.** The catalog did not store the start offsets, so the declaration counted as unchanged, and the replay continued at its checkpoint.

**Fix.** The catalog and exports store them. An upgrade, restore or import with other offsets is refused, also after the backfill has finished; only offsets of added partitions may be appended.
A later offset cannot be applied, since the state has those records already. An earlier one would need a second range per partition, and a new name for the state has the same result.
A backfill that 0.4.0 began has no stored offsets, and is not compared.

**Test.** `RollingCompletenessTest.refusesChangedStartOffsets` failed before.

**Cost.** One more field in the catalog.
