# A discarded restore into another cluster still blocks the old job

**Found by** a model's independent test of the fix of [broker-6](bug-broker-6-failed-restore-blocks-job.md).

**Symptom.** `cluster start --restore` was killed in its last step, and the restore was discarded. The job in the old cluster stayed `FAILED`, and a restore there needed `--repeat-output`.

**Cause.** Only the restoring cluster knows of the discard, and the markers stay in the destination.

**Open.** No fix was tried, for lack of time. The old cluster cannot tell those markers from the ones of a running successor. The discard would have to withdraw them in the destination, with the job's classes, and be repeatable after its own failure. The job's error now advises a discard only within one cluster.

**Test.** The expected failure `PublisherTest.continuesRetiredStreamsAfterDiscardInOtherCluster`. It has no step for the discard, which changes nothing that the old job reads.
