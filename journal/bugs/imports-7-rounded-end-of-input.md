# imports-7: a finished job's export was misread after jq had rounded it

**Found by** a model's independent test of the import's fixes.

**Symptom.** The import was refused because a source "has not ended". After the advised lowering of `min_watermark`, it succeeded and all state with a TTL expired.

**Cause.** jq 1.6 rounds the end of input to 2^63. The import restored that as `Long.MAX_VALUE`, but the end of input is one less. The partition counted as active, far in the future.

**Fix.** The import restores `Timer.END_OF_INPUT_MILLIS`.

**Test.** `ExportRoundTripTest.readsTimeLimitsThatWereRoundedToDoubles` expected the wrong constant. It now also requires that the partition has ended.

**Cost.** None.
