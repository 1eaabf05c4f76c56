# A gateway with other windows returned wrong values as complete

**Found by** models' independent tests (features-9, adoption-3). After a rollback, a gateway with a window of 30 days counted 32 of 240 records, with `is_complete: true`.

**Cause.** The gateway computed windows and expiry from its own declaration, and accepted it as if it were an upgrade. The catalog had no windows.

**Fix.** The catalog stores them. `StateFormats` answers 503 `incompatible_format` for a rolling state whose windows or TTL differ from the checkpoint's. Other states are served with any
TTL that an upgrade accepts, since only the catalog decides their expiry. Until the first attempt on this release, a catalog of 0.4.0 is compared by its TTL alone.

**Test.** The three cases of `RollingLookupsTest.refusesOtherWindowsOrLateness` failed before.

**Cost.** Each change of windows needs a restart of the gateway before that state can be looked up.
