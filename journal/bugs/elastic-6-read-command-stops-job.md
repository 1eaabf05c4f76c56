# elastic-6: a savepoint during a pause of all workers stopped the job

**Found by** a model's independent test of 0.4.0. The workers returned, and the job stayed `STOPPED`.

**Cause.** The command's replay ended like a requested stop, which lists all known workers as former ones. Its start also forgot an earlier stop or failure, so the same replay let old workers resume a halted job.

**Fix.** The job keeps its lifecycle from before the command (`ReplayContext`). That decides which workers may resume it, during the command and afterwards. A failed job keeps its failure.

**Tests.** `LoggedRecordScenarioTest.resumesWithPausedWorkersAfterReplayByCommand` and `staysStoppedAfterReplayByCommand`.

**Cost.** New fields of `StartAttempt` and `HaltJob` (version 5).
