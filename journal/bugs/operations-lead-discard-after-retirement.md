# A restore that was discarded after it had retired the original job still counted as its successor

**Found by** a model's reading of the code, in an independent test of the operator's tools.

**Symptom.** A restore failed between its markers in the destination and its last commit. After `discard-import`, the next restore was refused as "already continued", although nothing had been published.

**Cause.** The destination and the coordinators' log have no common transaction, and only the log knew that the marker's job would never run.

**Fix.** The log keeps the instance ids of the last 64 discarded imports, and a restore ignores their markers. A marker that has retired a stream still bounds the original's output by its own savepoint, so an earlier savepoint is refused.
A reservation may overwrite that of a job which did run. It is then stored with an inverted id, which matches no discarded import.

**Limits.** The original job stays retired, and a restore continues it. Another cluster does not know the ids, and still refuses.

**Designs that were rejected, none of them implemented.**

- Commit first and retire afterwards: a crash in between lets both jobs publish.
- Ignore a marker whose successor has no streams: a finished restore in another cluster has none either until its workers start.
- Derive the successor's id from the cluster and the savepoint: a restored job that was deleted would then be continued twice.
- Remove the markers in `discard-import`: they have overwritten the original's progress, and that command loads no job and so has no destination.
- Give the next import the discarded id: after a log loss, two jobs could get one id.

**Tests.** `ImportGuardTest.acceptsRestoreAfterDiscardedOneThatRetiredOriginal`, the two tests after it, and `ClusterStateTest.listsDiscardedImportsButNoDeletedJob`.

**Cost.** Up to 2.5 KB in the coordinators' snapshot.
