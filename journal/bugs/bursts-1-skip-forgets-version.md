# bursts-1: a skip failed a job whose bounded topic had an added partition

**Found by** a model that tested the refusals of [forgotten end offsets](clients2-1-2-end-offsets-omit-partition.md) with valid input.

**Steps.** A record keeps failing, a partition is added to a bounded topic, and a worker restarts. `skip` then exits with 0, and the job fails with "The end offsets lack partition=2", although its version is unchanged.

**Cause.** Only the version of the last attempt may omit a partition. A skip or edit of an aligned job discarded that version's fingerprint, and the rule for an unknown version needs a checkpoint in which the partition has ended.
By the code, the gap dates from 9ef075fe. Release 0.4.0 refused the restarted worker itself.

**Fix.** Each attempt without workers keeps the fingerprint.

**Tests.** `StoredPositionTest.continuesBoundedSourceWithAddedPartitionAfterSkip` and `tests/repro/inputs/commands_after_bounded_addition.py` failed without the fix.

**Cost.** After an edit, as without one, a new version must name the added partition. An import or restore has no last version, so the end offsets must name each partition that has not ended in its data.
