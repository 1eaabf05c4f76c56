# elastic-9: a lookup named a declined checkpoint

**Found by** a model's independent test of 0.4.0, while one worker was paused.

**Cause.** A result named its shard's epoch, such as `1-360`. The history uses that identifier for the lowest epoch of all workers, which had other offsets or never completed.

**Fix.** Each notice has the history's identifier of its commits, such as `1-250.317`. A result names that of the newest notice with its shard's epoch, and `min_checkpoint` compares identifiers. So one minimum now serves all keys.

**Tests.** `ElasticScenarioTest.namesListedCheckpointInEachLookupWhileWorkerIsPaused`. The checkers of the benchmarks and of `tests/repro/core` read the suffix, and the former now bounds a result by its own checkpoint's offsets.
The planted bug that ignores a floor also removes the client's new comparison, which would otherwise mask it.

**Cost.** Two fields per notice (protocol 5). An elastic job's gateway that has missed the last notice answers 503 until a coordinator leads, because it cannot name the checkpoint.
