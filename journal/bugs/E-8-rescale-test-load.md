# E-8: `RescaleTest` had a lower load

**Found by** a model's review of the changed tests.

**What changed.** `keepsAssignmentBelowSaturation` went from a utilization of 0.7 to 0.55 in `fce7ae8f`.

**Why the old check cannot return.** `c8fd91dd` lowered the threshold of rebalancing from 0.8 to 0.6 on purpose, and the manual states 60%. A task at 0.7 must now be relieved.

**Replacement.** The test pins the threshold from both sides: 0.59 keeps the assignment for 300 s, and 0.61 and the former 0.7 change it exactly once, to a layout that isolates the hot key group.
The old test allowed any threshold from 0.7 to 0.95, and the weakened one any from 0.55 to 0.95. The product is unchanged.
