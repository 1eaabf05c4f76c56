# disks-2: a restart of the waiting node forgot that its sources differed

**Found by** a model's independent test of the fix of [runtime-4](runtime-4-restart-resolves-dispute.md).

**Symptom.** The waiting node and the correct one crashed. The first then copied the faulty replica, and the correct one was overwritten on its return.

**Cause.** The dispute was only in memory, and the runbook even used a restart as the operator's verdict.

**Fix.** Each disputed shard has an empty file beside the logs (`DisputeMarkers`), until it is repaired or removed. To accept a single source, an operator deletes those files.

**Test.** `ScrubTest.keepsNoCopyOfFaultyReplicaAfterOutageOfCorrectOne`, with a restart of the receiver. A wiped receiver now covers the discarding of the copy.

**Cost.** None beyond that of runtime-4. If the file cannot be created, the node logs an error, and remembers the dispute only until it restarts.
