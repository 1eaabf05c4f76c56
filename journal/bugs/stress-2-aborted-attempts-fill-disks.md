# A sink outage filled all storage disks with aborted attempts

Found by a model's independent test under stress.

**Symptom.** No checkpoint completed, but each attempt added 23 MiB to each log. Once the disks were full, the job did not resume when the sink returned.

**Cause.** A log was trimmed only from its start, and only through the published epoch. The epochs of aborted attempts are above it, and it rises only with a checkpoint, which needs space.

**Fix.** Each attempt starts a log file. The first segment of an attempt proves that all earlier ones are aborted after its parent, and the files that hold nothing else are deleted, wherever they are.
An attempt is deleted from its end, because a gap would make the replay restart a shard's history and forget its unpublished outboxes. For the same reason, the chains that end in it are rewound.
After a failed write, the job's state at the start of a file is retried alone, since it is what makes the earlier files deletable.

**Failed attempt.** At first a file was kept until each shard had a segment of a later attempt. A full disk refuses those segments, so that was the same deadlock.
Making the tasks wait for the takeover was not tried: it would cover only this cause of attempts without a checkpoint.

**Limit.** The disk must hold the uncommitted epochs of one attempt, and those of the last attempt that has committed.

**Test.** `LogSpaceTest.deletesAbortedAttemptsAndKeepsUnpublishedOutput` and `resumesAfterAbortedAttemptHasFilledDisks`.
In the original case, the free space stayed at 47 MiB or more over the last attempts of 13, and the job resumed.

**Cost.** One new file, and so one directory sync, per attempt. Not measured.
