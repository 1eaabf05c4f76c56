# offsets-1: the refusal of further input named a remedy that a finished job refuses

**Found by** a model that tested the fix of core-6 on a cluster, in 2 of 2 runs. 0.4.0 has no such refusal.

**Symptom.** An upgrade that raised the end offsets of a finished job with windows was told to run `state lower-watermark` first. That command answered "The job has finished, so it has no watermark to lower".

**Cause.** The message named the command for running jobs, and no test followed it.

**Fix.** It names an export, and an import with `--lower-watermark` for the new version. On a cluster, that gave all 200 expected windows.

**Rejected.** Lowering the watermark before the upgrade: after such an import, the former version finished again, and the upgrade was still refused.

**Test.** `StoredPositionTest.refusesFurtherInputOfFinishedOperatorThatDropsLateRecords` checks the message.
A second model has read its changed expectation, and finds it as strict as before: both cases still require a refusal that names the operator, and one exact phrase of the remedy replaces another. The former message fails it.

**Cost.** None.
