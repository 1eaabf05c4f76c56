# admin-9: a storage directory of 0.2.0 from an earlier history failed a healthy job

**Found by** a model's independent test of the operator's tools.

**Symptom.** This release had started on empty directories. A storage node then returned to its directory of 0.2.0, and the job failed for good with "lost committed log entries".

**Cause.** Such a directory has no history id, so its job 1 passed for the current job 1.

**Fix.** `node.identity` records that an earlier release created the directory. If it has jobs and no history id, the node serves nothing before its first directive, and says so in its report.
The history id has a bit for "this release created the first job", which only the leader that did so sets. Such a history treats the node like any of another history. An upgraded cluster never has the bit.

**Rejected.** Masking each node that has jobs but no history id: a damaged backup file would then need an operator. Masking it only on the leader: the node would still answer reads.

**Limits.** Two histories that both began on an earlier release cannot be told apart. If the leader changes between the first job and the history id, the bit stays clear.

**Tests.** `LostJobScenarioTest.usesNoDataOfEarlierReleaseInClusterThatStartedEmpty` and `usesDataOfEarlierReleaseThatHistoryContinues`.

**Cost.** At the upgrade, a storage node serves its peers only after its first directive.
