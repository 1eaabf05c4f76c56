# Check of the fixes for shared savepoints, imported rolling state and unlocated skips

A model tested `491b77c2` on real processes and four busy cores. Each case ran once per build.

| Subject | Run | Result |
|---|---|---|
| operator3-1, -2, -4 | `operator/erasure_of_pruned_savepoint.py` and its control | It showed [predecessors-3](../bugs/predecessors-3-erasure-names-deleted-savepoint.md), and passes with the fix. |
| The same | A shared savepoint with `--no-wait`, then with `--savepoint` | It was named and unchanged, and then omitted the key. That repetition exits with 1 for an already erased key, and the status stayed incomplete, as in operator2-3. |
| The same | A shadow is deleted, and restored from another savepoint under its name | Its erasure rewrites both savepoints, which the original has written. The manual now says so. |
| The same | The scripts of adoption-4, backup-4, and erasure-4, -5, -6 and -10 (without `--kill`) | All pass. |
| copies-1 | `core/rolling_export_from_release.py --in-place`, with `--lower-minutes 30` or `--connect-source` | It showed [lowered-1 and lowered-2](../bugs/lowered-1-watermark-lowered-by-release.md). |
| The same | `core/random_rolling.py --release`, seed 11, `import,restore,release,look-up,kill,look-up,import` | No violation in 20,140 records; each state became complete. |
| The same | Seed 12, `upgrade,restore,upgrade,release,restore,look-up` | 374 violations in a state to which 0.4.0 had connected a source (features-6). In a repetition, the last was 11 records after `cluster stop` had begun on 0.4.0. |
| erasure-7, operator3-3 | `inputs/mirror_backfill_of_expired_skip.py`, both new cases and their controls | Both showed [predecessors-1](../bugs/predecessors-1-ambiguous-fingerprint-ends-skip.md). They and the former case pass with the fix. |

The cases `prune` and `move` of `operator/mirror_drops_skip_of_expired_record.py` accepted any later bound, even the restored position. They now require the exact one, and `prune` passes.

## Untried

- A Kafka failure during the search for a skip ends it with a message, as if the mirror lacked the record. So does an ambiguous fingerprint of a skip that the job has yet to pass. Both were read.
- Shared savepoints in object storage, on another machine or after a lost log; `ErasureScheduler.tryMoveErasure` with an unlisted copy.
