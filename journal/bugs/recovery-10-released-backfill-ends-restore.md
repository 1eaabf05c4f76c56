# recovery-10: after a backfill of 0.4.0, a restore or import with `--replace` ended in a `NullPointerException`

**Found by** a model's test of the operator's tools (`recovery_soak.py --commands slow-backfill,upgrade-keylane,killed-restore`), in 2 of 2 runs. It needs live workers. The fix of listed-20 caused it.

**Cause.** `RunningVersionGuard` uses the stored catalog as the running workers' declaration. That has each state's past backfill, which lacks start offsets if 0.4.0 began it.
Where the import lacked that backfill, the guard also took the workers for refused, and skipped its check of their formats.

**Fix.** The guard omits the stored backfills. No other caller passes a stored catalog as a declaration.

**Test.** `RunningVersionGuardTest.comparesFormatsOfJobThatHasHadBackfill`.

**Cost.** None.
