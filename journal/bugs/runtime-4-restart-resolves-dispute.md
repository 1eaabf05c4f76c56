# runtime-4: a restart of the correct replica let a rebuild copy the faulty one

**Found by** a model's independent test of the fix of [known-1](known-1-wrong-run-reaches-all-replicas.md).

**Symptom.** A rebuild waited because its two sources differed. The correct node restarted, and the rebuild copied the other one. After the runbook's replacement of the faulty node, the copy still served wrong values, and no majority existed.

**Cause.** The absence of a node counted as the operator's verdict against it.

**Fix.** A node that has seen two sources differ copies neither alone. The verdict is now that the faulty node starts on an empty directory: it copies the other replica, and the waiting node then finds two equal sources.
That knowledge [survives a restart](disks-2-restart-forgets-dispute.md), but not a lost disk. So the scrub also discards an unverified copy of one of two verified replicas that differ, and its node waits again.

**Failed attempt.** The second rule alone. If the correct node was away until its peers had trimmed their logs, it copied the faulty replica too, and all three agreed.

**Rejected.** Letting a verified replica outvote an unverified one. The copy may be all that remains of the correct replica.

**What is impossible.** A node that has never seen a second source cannot know of a difference. It copies the only replica, because the job could otherwise not survive one lost disk beside one outage.

**Tests.** `ScrubTest.keepsNoCopyOfFaultyReplicaAfterOutageOfCorrectOne`. `copiesNeitherOfTwoDifferentReplicasUntilFaultyNodeIsStopped` required the faulty rule, so `...IsReplaced` now requires that a stop alone copies nothing.

**Cost.** While two replicas differ and the third waits, an outage of either stops the job. A discarded copy may have been the correct one, which leaves one correct replica until the faulty node is replaced.
