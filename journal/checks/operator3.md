# Erasures among related jobs, and the fingerprints of skips

A model tested `91e2fa91` on real processes and four cores, with scripts of `tests/repro/operator`. Each case ran once per build.

| Subject | Run | Result |
|---|---|---|
| `7cbc2218` | `erasure_of_shared_predecessor.py`: `deleted`, `deleted,release`, `replaced,release,again`, and the control `replaced,again` | The first two showed [operator3-2](../bugs/operator3-2-erasure-omits-shared-savepoint.md), and the third [operator3-1](../bugs/operator3-1-shadow-rewrites-savepoints-after-upgrade.md). |
| The same | `erasure_of_related_jobs.py`: `sibling` and its control | It showed [operator3-4](../bugs/operator3-4-deleted-shadow-exposes-savepoint.md). |
| `93d4ef52` | `mirror_drops_skip_of_expired_record.py`: `restore,plain,rotate,restore`; with the fix of operator3-2, `prune` and `restore,move` | The last two showed [operator3-3](../bugs/operator3-3-fingerprint-leaves-with-savepoints.md). With the fix of erasure-7, they and `plain,restore,rotate` pass. |
| `0b47c7b3` | `erasure_skips_savepoint_of_copy.py` | It passed. Reading found no way around the fix; no new variant ran. |

The tests of those three commits fail with their fixes reverted, and so do the new ones.

With the fixes of operator3-1, -2 and -4, these passed: all five cases of `erasure_of_related_jobs.py`, the four above of `erasure_of_shared_predecessor.py`, all three of `renamed_job_keeps_erased_key.py`,
and the simulation's seeds 0 to 199. No other tester has run those fixes.

## Untried

- A savepoint that another job may need, in object storage, on another machine, with `--no-wait`, or after a lost log.
- An erasure reaches the savepoints that a deleted shadow has written itself, even from the state of an unrelated job, if one name served both. This was read.
- A round of a portable schedule that gets a 403 for another job's manifest in its parent. It tolerates that only in a directory. This was read.
- `status` may count an unlisted copy of a savepoint as free of an incomplete erasure's bytes once a restore lists it (`ErasureScheduler.tryMoveErasure`). This was read.
