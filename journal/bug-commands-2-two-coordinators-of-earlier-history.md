# commands-2: two coordinators of an earlier history replace the current log

**Found by** a model's independent test of the fixes to the operator's tools.

**Symptom.** Two coordinators started on logs of an earlier history, and the third restarted and set its log aside. No result was wrong. The status advised emptying the storage nodes first. After the coordinators were emptied instead, the job was restored, but waited until its worker restarted.

**Cause.** The coordinators choose a history by their own majority. The earlier leader's directives ended the worker's attempt, which the restored job continues.

**Partly fixed.** The advice now depends on whether most storage nodes disagree with the coordinators.

**Open.** Worker directives need the history id. That has not been tried.

**Test.** `LostJobScenarioTest.failsToResumeWorkerAfterDirectiveOfEarlierCluster` is expected to fail.
