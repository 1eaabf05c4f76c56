# chains-3: after `lower-watermark`, the next operator of a chain dropped results

**Found by** a model's independent test with recorded histories.

**Symptom.** An operator declared an output delay of 60 s. After the command, the window behind it rejected the outputs of 100 timely records as late.

**Cause.** All operators got the named time, although a later one must trail it by the output delays before it. The coordinators did not know those delays.

**Fix.** The catalog stores each operator's input delay in `OperatorTiming`. The command lowers each operator to the named time minus that delay, so the first operators
get the named time, as before. It compares replicas and deletes the windows' records of fired timers down to the same time.

**Rejected.** Subtracting the total delay for all operators would open windows of the first operators that had closed correctly.

**Limit.** The catalog of an earlier release has no delays until the job has completed a checkpoint with this one.

**Tests.** `WatermarkScenarioTest.lowersWatermarkOfChainedWindowByOutputDelay`, `addsResultAtEndOfChainedWindowThatFiredBeforeWatermarkWasLowered` and `lowersWatermarkOfFirstOperatorOnlyToNamedTime`.

**Cost.** One appended field in `StateSchema`, within the format versions that this release has already raised.
