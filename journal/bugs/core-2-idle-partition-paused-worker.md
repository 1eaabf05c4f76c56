# A paused worker kept its partition idle

**Found by** a model's independent test of the engine's core.

**Symptom.** After a pause of 1.2 s, a timer had overtaken an acknowledged record.

**Cause.** The resumed task closed the missed epochs with its old idle watermark, before the fetcher had run.

**Fix.** Its partition permits only the watermark that it had confirmed before the pause; see [core-1](core-1-idle-partition-outage.md).

**Test.** Those of [core-1](core-1-idle-partition-outage.md).

**Cost.** See [core-1](core-1-idle-partition-outage.md).
