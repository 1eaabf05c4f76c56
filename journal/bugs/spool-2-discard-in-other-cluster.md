# A discarded restore into another cluster still blocks the old job

**Found by** a model's independent test of the fix of [broker-6](broker-6-failed-restore-blocks-job.md).

**Symptom.** `cluster start --restore` was killed in its last step, and the restore was discarded. The job in the old cluster stayed `FAILED`, and a restore there needed `--repeat-output`.

**Cause.** Only the restoring cluster knows of the discard, and the markers stay in the destination.

**Open.** The old cluster cannot tell those markers from the ones of a running successor. The job's error advises a discard only within one cluster.

**Rejected**, from the code and without an implementation: the discard withdraws the markers, or records itself in the destination. A discard proves only that one cluster directory never ran the restore.
A copy of that directory can finish it under the same instance id, and its markers are equal, so a withdrawal would let both jobs publish. A safe form needs a further step in the destination, which the successor's first attempt and
the withdrawal contend for. It also needs the job's classes in `state discard-import`. The present behavior repeats and loses nothing.

**Test.** The expected failure `FailedRestoreIT.failsToResumeOriginalJobAfterDiscardInOtherCluster` runs the restore, the discard and the restart on two clusters. It replaces a unit test without a discard, which no fix could have changed.
