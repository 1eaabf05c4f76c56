# The last watermark of an ended partition was lost

**Found by** a model's independent test of the engine's core.

**Symptom.** Beside a source without event time, 851 of 998 due timers fired.

**Cause.** The minimum of the encoded watermarks hid an ended partition behind any that had not ended, even an idle one or one without event time.

**Fix.** `WatermarkEncoding.combineWatermarks` replaces the minimum in the task and the exchange: without an active partition, the latest watermark of the idle and ended ones holds. A checkpoint does not store an ended partition's own watermark, so a restart before the others become idle still loses it until they pass it.

**Test.** `WatermarkEncodingTest`, `IdleSourceTest.keepsLastWatermarkOfEndedPartitionBesideIdleOne`.

**Cost.** None.
