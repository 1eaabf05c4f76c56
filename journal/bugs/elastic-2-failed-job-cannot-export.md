# elastic-2: a job that had failed at an unaligned checkpoint could never be exported

**Found by** a model's independent test of elastic checkpoints in 0.4.0. After a crash, the input topic was recreated, or the destination had lost output. Both errors advise an export, and each export failed.

**Cause.** The command's replay was an ordinary attempt. It was refused for replaced input, which it never reads, and it could not commit before its takeover had published all earlier output.

**Fix, input.** `AttemptPlanner.planReplay` keeps the stored positions and alignments, whatever the command has discovered. Its tasks open no reader.

**Fix, output.** The command still tries to publish, since a savepoint or import needs that. After a fatal failure of its publisher it commits the replay anyway, and the job then fails with that cause.
The recovery point keeps each skipped takeover as a `DeferredOutput`, and the published epoch stays, so storage keeps the outboxes. An export lists them as pending.
A later attempt runs them in order (`TakeoverSequence`), and reports a loss in the destination as before. It has one worker, because all streams must finish a step before the next begins.

The replay's output names destinations by index, perhaps without a progress record that maps them. So the job is bound to its version until that output is published, and a command of another version than the checkpoint's does not defer.
Otherwise an export after a refused upgrade would forbid the rollback that is its remedy.

| Rejected | Fault |
|---|---|
| Discarding the output that the destination refuses | A command that only reads would destroy what a corrected destination could still get. |
| Publishing past the conflict | The new start marker would hide the loss, and without progress it would repeat output. |
| Never publishing from a command | Each savepoint and import after a crash would need workers first. |
| A replay in the command's own memory | It needs a second state backend under the tasks, of unbounded size. |

**Limits.** The command still prepares the job's connectors: a deleted topic must first be created again, which the import needs anyway.

**Tests.** `ElasticScenarioTest.exportsStateAfterInputWasReplaced`, `exportsStateAndKeepsOutputThatDestinationRefuses` and `keepsOutputOfEachCommandThatContinuesRefusedReplay`.
For these faults only, the checkers accept the injected fatal failure and a checkpoint that precedes the refused output. Order and exactly-once are checked as always.

**Cost.** New fields in the coordinators' log (version 5), assignments and reports. After deferred output, the job restarts once more to add its other workers.
