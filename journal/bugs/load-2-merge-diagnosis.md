# During a merge, `status` named wrong causes

**Found by** a model's stress test: 200 to 250 partitions, with a backlog of 3 million payments.

**Symptom.** Of 27 samples, 8 named an open transaction or a quota, and 15 advised more workers. An added worker stopped the output for 12 s, and restarted the 5.5 minutes.

**Cause.** The diagnosis and the handover for joining workers ignored the merge, and its end existed only in the reader.

**Fix.** The diagnosis names the merge and its progress. The reader reports its elapsed time and then its end offsets; the coordinator commits them every 5 s, and passes them
to later attempts. The time is a sum of monotonic intervals, because a stored wall-clock deadline would let a wrong clock end the merge early. A later reader uses the offsets as its first samples, so it scans nothing beyond them.

Joining workers wait only while the merge is 50,000 records or more behind. Without a backlog, a handover repeats no scan, and a restarted worker should not stay out for 5.5 minutes.
`status` marks a waiting worker, so that commands which add or restart one do not time out.

In one run afterwards, none of 26 samples had a wrong cause or advice, and the longest gap after the added worker was 1.5 s.

**Tests.** `AlignmentTest.keepsProgressOfMergeUntilNextUnplannedAddition` and `delaysJoiningWorkerWhileMergeHasBacklog`, `AddedPartitionTest.continuesTimeAndEndOfMergeInLaterAttempts`,
`DiagnosisTest.namesMergeAsCauseOfBacklog`.

**Limits.** A restore or import starts the time again. The scan's own progress is not shown.
