# clients3-7, clients3-8: an unchanged job of 0.4.0 counted as another version

**Found by** a model that read the fix of [clients2-2](clients2-1-2-end-offsets-omit-partition.md), which missed clients3-7. Another ran it, and so found clients3-8.

**Steps.** `tests/repro/inputs/bounded_addition_from_release.py` starts a job with a broadcast state on 0.4.0.

- clients3-7: a partition is added to its bounded topic. This release refused that job, but accepted one without the state.
- clients3-8 (`--crash`): the job is elastic and crashes. `savepoint create` was refused. The fix of [replay-2](replay-2-commands-refuse-released-ordering.md) missed this.

**Causes.** Only the last version may omit the partition, and that check compared only this release's fingerprint. The fingerprint for 0.4.0 also lacked the broadcast sources, which that release added to the shared arguments.

**Fix.** The check accepts both fingerprints, and the second has those arguments.

**First attempt.** With only the first change, the unit test passed, and the script still failed.

**Tests.** The script, `StoredPositionTest.admitsReleasedVersionOfBoundedSourceAfterAddition` and the case `table` of `ReleasedFingerprintTest` failed without the fix. The jars of 0.4.0 computed that case's value.

**Cost.** A worker discovers the partitions of each broadcast source once more at its start.
