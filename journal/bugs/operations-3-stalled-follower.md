# operations-3: a follower with a stalled disk is ready and "Healthy"

**Found by** a model's independent test of the operator's tools.

**Symptom.** `cluster restart` stopped a second coordinator, and no checkpoint completed until the disk recovered.

**Cause.** Only a leader detected its stalled disk. A follower's reports and `/ready` did not depend on its log.

**Fix.** A coordinator counts as stalled while it has served one Raft call for longer than the caller's timeout of 5 s. It is then not ready, tells the leader, and is no target of a leadership transfer.

**Test.** `RaftChannelTest.reportsServiceThatOutlastsCallTimeout` and `WorkerStatusTest.namesFollowerWithStalledDisk`.

**Cost.** None.
