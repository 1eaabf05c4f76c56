# elastic-8: with only a rolling file sink, each recovery stalled for the rolling delay

**Found by** a model's independent test of 0.4.0: no checkpoint for 45 s.

**Cause.** The first checkpoint waits until the replay's output is visible, and the rolling policy held that output.

**Fix.** The commit that ends a replay releases its output.

**Test.** `LoggedRecordScenarioTest.completesCheckpointAfterReplayWithoutWaitingForRollingDelay`.

**Cost.** One small file per worker and recovery.
