# sources-4: a new job waited if its history's end offsets forgot a partition

**Found by** the author of the fix of [clients3-4](clients3-4-6-topic-as-history.md), which caused it. Another model ran it.

**Steps.** In `tests/repro/inputs/composite_sources.py --case forgotten-history`, the workers joined, and `cluster start` waited until its timeout.

**Cause.** A `HybridSource` omits that partition, so no range had `UNDECLARED_END`. The coordinators took the withheld start offsets of the live partitions for a lookup that may succeed later.

**Fix.** They refuse a worker with `UNDECLARED_END_OFFSET` as the start of a partition, unless the job has a position for that partition or its identity. No attempt could start from that worker's offsets.

**Tests.** The script and `StoredPositionTest.refusesForgottenPartitionOfHistoryUntilJobHasLivePositions` failed without the fix. `--case growing-history` still restarts a worker after an addition.
