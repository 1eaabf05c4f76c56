# Seed 614011364: "found replicas that differ"

Found by the store simulation.

**Symptom.** A replica refused a copied run as different.

**Cause, traced on 0.2.0.** Three replicas flushed a shard at checkpoint 21-260 and dropped an entry with expiry time ...7200 at watermark ...7284. One then
restarted at 20-248, before that flush. The shard's watermark later fell to the minimum, and after a restart at 22-264 the comparing replica knew no limit at all. The copied run had the entry
and the local runs did not. So the refusal was right: the replicas differed, in an entry that a lower watermark would have made readable.

**Fix.** See [power-2](power-2-new-replica-after-lower-watermark.md). The comparison now uses the stored limits.

**Tests.** `StoreSimulationTest.acceptsCopiedRunAfterWatermarkDecreaseAndRestart` runs the seed. It no longer reaches the scenario: it also passes if a store ignores the limits in its manifest.
`ReclamationTest.acceptsCopiedRunAfterWatermarkDecreaseAndRestart` then fails. There, the restarted replica has the entry and the copied run lacks it.
`StateStoreContract.keepsReclaimedEntriesDeletedAfterWatermarkDecreases` covers reads. **Cost.** As for power-2.
