# After a longer window, lookups were in the future and timely records were late

**Found by** models' independent tests (features-1, adoption-1, features-11). After an upgrade from 1 to 30 days, lookups had a `time` 29 days ahead, with 0 in the short windows, and `status` counted each record as `LATE`.

**Cause.** After a longer TTL, the expiry watermark is ahead of the watermark by the added time. `RollingQuery`, `RollingAccess` and `IntervalJoinFunction` used it as the present.

**Fix.** The time of a lookup and the test for lateness use the operator's watermark. The expiry watermark only decides which records exist.

**Tests.** `RollingLookupsTest.endsWindowsAtWatermarkAfterLongerWindow`, and the two tests of late counts in `RollingCompletenessTest`, failed before.

**Cost.** None.
