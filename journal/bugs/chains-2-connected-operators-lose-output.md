# chains-2: a version that connected two existing operators lost the first one's timer output

**Found by** a model's independent test with recorded histories.

**Symptom.** An upgrade connected an operator with an output delay of 60 s to a window of another branch. The window rejected the outputs of all 100 stored timers as late.

**Cause.** The window continued from its own watermark, which had never trailed that operator. Only the sets of operators were compared.

**Fix.** The window has already published the results of those times, so it cannot accept the records, and the version is refused. The catalog stores each operator's predecessors.
`OperatorConnections` compares the two watermarks of each added connection, in `cluster upgrade`, in a restore and at a worker's admission. That includes a removed operator that returns.
It accepts a job without a watermark, a finished job, and a connection in which one of the functions has neither `processTimer` nor an output delay.

**Rejected.** Comparing the watermarks of all connections would refuse unchanged jobs of earlier releases, whose windows did not delay the watermark, and a longer allowed lateness.

**Imports.** Export format 4 records each operator's predecessors, and an import runs the same check (`ImportedConnectionTest`). In an earlier export, all connections count as unrecorded. Those of an unchanged job of 0.3.0 pass, because their consumers trail.

**Still open.** The checkpoints of 0.1.0 and 0.2.0 record no connections, and must keep opening. `OperatorConnectionsTest.failsToRefuseAddedConnectionInJobOfEarlierRelease` is expected to fail.

[chains-5](chains-5-unchecked-output-delays.md) later extended the check to new producers, consumers without timers and all pairs of key groups.

**Tests.** `ConnectedOperatorsScenarioTest` and `OperatorConnectionsTest`.

**Cost.** Two appended fields in `OperatorTiming`. The check does not read the timers, so it also refuses a version if none is stored. A rollback that returns a removed operator
with timers is refused once the operator after it has advanced.
