# E-6: `kills_during_rescale` and `kills_during_upgrade` had no verified results

**Found by** a model's review of the journal.

**Cause.** No check had been removed. The last run before 0.2.0 was stopped in its export comparison, on a machine with too little memory.

**Result.** At `055d95f3`, both cases ran in one cluster with six others: three workers and storage nodes, 2,000 payments/s, seed 1. After 18 kills, three rescales and three upgrades, the output of
1,521,335 records and all 2,834,795 state entries equalled the model's.
