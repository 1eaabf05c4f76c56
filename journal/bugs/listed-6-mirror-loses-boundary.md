# listed-6 (known4-6): a job on a mirror lost a planned boundary, and reversed keys

**Found by** a model's test of the known issues of 0.4.0. After a savepoint and a planned addition, the restored job reversed 91 of 200 keys.

**Cause.** A boundary belongs to the original's topic id and offsets. The restored job merged the mirror by timestamps.

**Fix.** The restore is refused if an addition lies beyond the savepoint's offsets and the mirror has no boundary for it. `--merge-partitions` accepts the merge, which is all that an unplanned addition promises.
A portable savepoint records whether the job has passed all boundaries, so a job that was merging anyway needs no option. `--portable` reports an addition that the job has not passed.

| Rejected | Fault |
|---|---|
| Storing pending boundaries in the savepoint | The addition can follow the savepoint. |
| Deriving the boundary from the mirror's keys | Not built. It works only for a default partitioner and a single addition. |

**Tests.** `OffsetTranslationTest.refusesAddedPartitionsWithoutBoundaryUnlessMergeIsAccepted` and `reportsAndRefusesPendingBoundary`.

**Cost.** From an addition until the next portable savepoint beyond it, no restore on a mirror guarantees key order. The manifest's fingerprints have a further field.
