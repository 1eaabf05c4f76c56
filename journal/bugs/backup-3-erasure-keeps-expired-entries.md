# An erasure left expired entries, and `lower-watermark` restored them

Found by a model's independent test of backups and erasure.

**Symptom.** After `state erase`, one replica's data file still had expired values of the erased keys.

**Cause.** The erasure deletes what one replica returns, but replicas reclaimed at different times. The purge used the editor's watermark, which is the lowest possible.

**Fix.** See [power-2](power-2-new-replica-after-lower-watermark.md). All replicas now return the same entries, and the purge drops the rest by each run's own limit.

**Limit.** Runs of 0.2.0 have only the shard's last watermark as their limit. If an edit was that release's last checkpoint, replicas may differ in expired entries
until the job has run and confirmed a watermark.

**Test.** `ReclamationTest.purgesReclaimedEntriesAfterWatermarkDecreases`. **Cost.** As for power-2.
