# `lower-watermark` restored values that the job had removed

Found by a model's independent test of durability.

**Symptom.** Values that were removed while a storage node was down came back after the lowering.

**Cause.** The peers reclaimed the old values and then dropped their tombstones. The returning node kept its own old runs, and copied newer ones without
the tombstones. The lowering wrote again whatever any replica had.

**Fix.** See [power-2](power-2-new-replica-after-lower-watermark.md). A reused run takes the limit of the peer's equivalent run, which covers every tombstone that the peer has dropped.
The lowering deletes an expired entry that only one replica has, since stores of 0.2.0 may hold such values.

**Test.** `ReclamationTest.keepsRemovedValueDeletedInReusedRunWhoseTombstonePeerHasDropped`. **Cost.** As for power-2.
