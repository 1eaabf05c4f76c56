# skips-1: `keylane chaos` aligned all checkpoints of an elastic job

**Found by** a tester of 2a99dea1, which caused it. A run of 180 s with `checkpoint.mode=elastic` passed, but only 18 of its 4,892 checkpoints were unaligned, all before the input started.
So no fault could meet an exchange log.

**Cause.** The run sends a lookup every 50 ms, and a default lookup now aligns the job's epochs for a minute.

**Fix.** The lookups set `accepts_applied_offsets`. They are checked as in 0.4.0: exactly at an aligned checkpoint, and against the bounds of an unaligned one.
A run with 19 faults and local recovery then had 3,711 unaligned checkpoints of 7,060, and passed.

**Test.** `ChaosIT.keepsCheckpointsElasticDuringLookups`.

**Cost.** `keylane chaos` sends no default lookups, which differ only in elastic jobs. `tests/repro/inputs/random_lookup_faults.py --elastic` and `ElasticSimulationTest` cover those.
The benchmarks' lookup load was not changed, and still aligns an elastic job.
