# A restore that is discarded after it has retired the original job still counts as its successor (open)

Found by a model's reading of the code, in an independent test of the operator's tools.

**Symptom.** A restore fails between its markers in the destination and its last commit. The original job cannot publish again. After `discard-import`, the next restore is refused as "already continued".

**Cause.** The destination and the coordinators' log have no common transaction. Nothing is lost or repeated: the repeated command finishes the restore, and after a discard `--repeat-output` repeats nothing, since neither job has published.

**Designs that were rejected, none of them implemented.**

- Commit first and retire afterwards: a crash in between lets both jobs publish.
- Ignore a marker whose successor has no streams: a finished restore in another cluster has none either until its workers start. The marker holds half of the successor's id, so it cannot be fenced.
- Derive the successor's id from the cluster and the savepoint: a restored job that was deleted would then be continued twice.
- Remove the markers in `discard-import`: they have overwritten the original's progress, and that command loads no job and so has no destination. A marker that keeps the progress could fix it, with a new format.

**Change.** A command that fails in this step no longer claims that nothing has changed, and says to repeat it.

**Test.** `ImportGuardTest.acceptsRestoreAfterDiscardedOneThatRetiredOriginal`, expected to fail.
