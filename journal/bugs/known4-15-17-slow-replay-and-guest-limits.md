# known4-15, known4-17: a slow key's replay holds all sources, and moved tasks had no limits of their own

**Found by** reading `elastic-by-default.md` and `local-recovery.md`.

## known4-17: fixed

**Cause.** A process got triggers by the commit of its own lane, and its guest followed them however late it was. The guest also counted large values against a second full budget.

**Fix.** The triggers follow the slower of the two lanes, and both charge one budget. The guest's input and output buffers keep their own limits, which add to the host's.

**Test.** `LocalRecoveryScenarioTest.limitsOpenEpochsOfLaggingGuest`. The shared budget has no test.

**Cost.** A guest that lags now delays its host.

## known4-15: fixed for the other sources

The sender commits a window of records before the receiver has measured one, and no source may pass a logged record of its key.

| Option | Verdict |
|---|---|
| Deferring the slow key to the second pass of known4-16, and starting the sources beside it | The passes are built. But each new record of the key would have to wait behind the deferred ones, so a checkpoint would need two logs, and the marks of a rollback need the records in order. Not built further. |
| No rollback for logged records | A cursor covers whole epochs, so the receiver's epoch takes as long, and triggers stop after 2 s. |
| A window that the slowest possible key can finish | That is a few records per commit. |

**Fix.** Only a source's own logged records must precede its new ones. So each source has its own position in each log, and its own share of the open logs.
When a step has committed the end of one source's records, the leader lets that source run beside the replay of the others. Those epochs are aligned, so there is still one log.

New input can fail the attempt. Such a failure does not count against the replay, and the next attempts replay without any source, as they do after two other failures. A stop pauses the running sources.

**What remains.** The slow key's own source waits, and so do all timers. With aligned checkpoints that source also advances only at the key's rate, through the same records that the replay applies; here its offsets have already passed them.
`SlowKeyScenarioTest.failsToReadInputDuringElasticReplayOfSlowKey` shows it. With `checkpoint.mode=auto`, it needs a key that turns slow while a worker is caught up.

**Tests.** `SlowKeyScenarioTest.readsOtherSourceDuringElasticReplayOfSlowKey`, `pausesOtherSourceForStopDuringElasticReplay` and `finishesElasticReplayAfterNewRecordOfOtherSourceFails`.
`ReplayFlowScenarioTest` checks each key's order and count through crashes and changes of the leader. The random simulation has one source. `tests/repro/elastic/replay_beside_other_source.py` runs two on real processes.

**Cost.** A replay reads each log once per source. A `REPLAYED` commit can have higher offsets than the previous one. Directives have a new field.
