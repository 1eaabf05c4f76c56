# The last watermark of an ended partition was lost

**Found by** a model's independent test of the engine's core.

**Symptom.** Beside a source without event time, 851 of 998 due timers fired.

**Cause.** The minimum of the encoded watermarks hid an ended partition behind any that had not ended, even an idle one or one without event time.

**Fix.** `WatermarkEncoding.combineWatermarks` replaces the minimum in the task and the exchange: without an active partition, the latest watermark of the idle and ended ones holds.

A restart lost it too, since the stored watermark of an ended partition is the end of time. `SourcePosition.finalWatermark` now keeps it in checkpoints, savepoints and exports. A partition that ended on an earlier release has none.

**Rejected.** The stored expiry limit is the highest watermark of all partitions, and would need no new field. It includes removed sources, so it could make records late.

**Test.** `WatermarkEncodingTest`, `IdleSourceTest.keepsLastWatermarkOfEndedPartitionBesideIdleOne` and `keepsLastWatermarkOfEndedPartitionAcrossRestarts`.

**Cost.** Once a partition has ended, a checkpoint's entry has one more number for each partition of that input.
