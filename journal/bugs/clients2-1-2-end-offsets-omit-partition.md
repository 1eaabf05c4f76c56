# clients2-1, clients2-2: end offsets that lacked a partition omitted it silently

**Found by** a model that tested the fixes after 0.4.0, by reading 9ef075fe.

**Steps.** `tests/repro/inputs/bounded_source_omits_partition.py`: a topic has two partitions of 20 records, and `endAtOffsets` names only the first. The job should be refused, but finished with exit code 0.

- clients2-1, as the live source of a `HybridSource`: 20 results. It is [verdict-1](verdict-1-forgotten-end-offset.md), which another model found and fixed at the same time.
- clients2-2, in a version that raises the ends from 5 and 5: 25 results. 9ef075fe caused it.

**Cause.** The coordinators let any version omit any ended partition.

**Fix.** A partition may be omitted only if it is unread and the version is that of the last attempt.
After an import ([formerly also an edit](bursts-1-skip-forgets-version.md)), that version is unknown; the partition must then have ended, and the worker must reopen no other.

**Wrong guess.** The stricter rule would have refused a restarted worker whose pattern has a new topic, before it could register as the running version. The check now follows that refusal.

**Tests.** `StoredPositionTest.refusesNewVersionThatForgetsEndedPartition` failed without the fix.

**Cost.** A rollback to a version that lacks an added partition is refused once a later version has had an attempt, as in 0.4.0.
