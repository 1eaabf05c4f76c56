# chains-5: an upgrade that added a delaying operator made its output late

**Found by** a model's independent test of the fixes of chains-2 and chains-3.

**Symptom.** A function emits times up to 60 s before those of its input, and declares that delay. An upgrade added it before an existing window, which rejected 100 of 100 outputs.
An import with a `min_watermark` that was [lowered by hand](imports-8-edited-watermarks.md) had the same result.

**Cause.** `OperatorConnections` skipped a new producer, a consumer without `processTimer`, and a stored connection whose delay had grown. It compared only within each key group.

**Fix.** One rule covers all four. If the checkpoint has not recorded a connection with at least its declared delay, the consumer's highest watermark must not exceed the producer's lowest minus that delay.

| Producer | Its watermark |
|---|---|
| Stored, with timers or a delay | Its own. The output of a window is also after its cleanup watermark, so a longer allowed lateness is still accepted. |
| New, or without timers and delay | That of its input: the lowest partition's, and the output of its own producers. Without any delay, it is as timely as the sources. |

| Rejected | Fault |
|---|---|
| Checking each predecessor with the sum of the delays on its path | It refuses a longer lateness of a window in the middle of a chain. Direct connections imply the others. |
| Taking the sources' watermark from the stored operators | An operator is ahead of the sources while an added source catches up. |
| Counting partitions without a watermark | A version's own new source would refuse its second worker. |
| Exempting a consumer without timers | Its function can read the watermark, and its entries expire by it. |

**Tests.** `OperatorConnectionsTest` and `ConnectedOperatorsScenarioTest.refusesVersionThatAddsDelayingOperatorBeforeWindows`.
`acceptsAddedConnectionToOperatorWithoutTimers` became `refusesDelayedOutputForOperatorWithoutTimers`. `acceptsStoredConnectionWithAnyLateness` gave both windows one watermark and no cleanup watermark, and now has those of a checkpoint.

**Second bug.** A [waiting file](user-2-order-of-files.md) stores no watermark, so the check took that of the current file, which is far ahead if files overlap in time.
Such a partition now counts with the consumer's watermark plus its stored input delay, and in an import with `min_watermark`. Counting it as the least time would refuse each replaced
producer of a topic with an empty partition, even after a lowering. Test: `refusesAddedDelayWhileWaitingPartitionLimitsWatermark`.

**Cost.** Harmless versions are refused too: a declared delay does not show whether a function uses it, and an idle partition counts with its last watermark.
