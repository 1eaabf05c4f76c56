# A test of the fixes of savepoints, erasures and imports

A model that wrote none of them read the changes, and ran local clusters. The machine was too busy to judge time limits.

| Tried | Result |
|---|---|
| On the repository's S3 server and on SeaweedFS, once each: plain, encrypted and interrupted savepoints of 0.4.0 as bases; a rotation; names with spaces, `+`, `%`, `#` and `?`; the bucket's root; schedules on a stopped cluster; an erasure; 9 deletions without writes | [uploads-2](../bugs/uploads-2-schedule-finds-empty-prefix.md). Both buckets ended empty. |
| Exports of those 9 savepoints, and one import through an encrypted work directory, on the repository's server | The model's keys and counts |
| A deletion without its write, overtaken by 4 increments | [uploads-1](../bugs/uploads-1-refused-announcement-loses-run.md) |
| 6 erasures after a finished backfill of 0.4.0, an import of its export, and a restore | Two named a savepoint that lacks the operator, as documented after such an import. |
| 3 erasures after a crash under load; a worker started after, during and before the publication | Output was exactly once. |
| 2 encrypted rounds after a flipped bit, with one storage node killed | The run was copied again, and both kept savepoints verified. |
| 2 imports with an inserted line, 1 reversed, and 1 truncated and extended | Only the last was refused. A third import of one export is refused as already continued, as in 0.4.0. |

## The new assumptions

| Row | Verdict |
|---|---|
| A bucket that refuses only a deletion's write | Not proved; fixed as uploads-1 |
| A server without conditional deletions | Not proved; the known issue [uploads-3](../bugs/uploads-3-delayed-deletion-of-manifest.md) |
| A mirror without duplicates; unsigned or exchanged savepoints | The proofs hold. |
| An export with lost and inserted lines | The proof holds for a header of bounded size and the unchanged lines of 0.4.0. |

The changed assertions of the existing tests are as strict as before.

## Only read, or not tried

Mirrors, leader epochs, discarded imports, skips, renamed jobs and operators, copied clusters, another address of a server, and an erasure during a running backfill were only read.
Not tried: a node that fails during a verification, a real quota, versioned buckets, MinIO and Amazon S3.
