# The fixes of erasures, imports, skips and the status

A model tested `b817b52e` on real processes and three cores, with scripts of `tests/repro/operator`. Each case ran once.

| Fix | Run | Result |
|---|---|---|
| `7c3f0a42` | `erasure_of_related_jobs.py`: `unrelated`, `split`, `shadow`, `promoted` and its control | `shadow` and `promoted` showed [erasures-1](../bugs/erasures-1-shadow-rewrites-savepoints-of-original.md). `promoted` passes with its fix. |
| `f11ca193` | `import_after_copy.py`: concurrent conversions on two mounts, edits that keep size and time, a killed import | The state equalled the files. How much the killed import had loaded was not checked. |
| `71fec68e` | `mirror_drops_skip_of_expired_record.py`: `rotate,base`, `rotate,plain`, `restore`; it checks the restored skip's offset, and runs no backfill | The last two showed [erasures-2](../bugs/erasures-2-schedule-loses-fingerprint-of-skip.md). `plain,restore` passes with its fix. |
| `f0702a84`, `23f4ad3b` | `status_with_five_coordinators.py` | The rates, and the losses of two coordinators and a worker, were right. It showed [erasures-3](../bugs/erasures-3-short-leadership-hides-losses.md). |

`0b47c7b3`, `0a92c489` and `136c5e78` were only read.

## The remainder of erasure-7

It is an assumption for a savepoint that is not portable. For a record that expired before the first portable one, the argument does not show that no fix exists:

- A hash is not the only identifier. The record's timestamp and its index among those with that timestamp would find it, and reveal no content.
- Refusing the restore is not the only refusal. The job could keep the untranslated skip, and refuse only a backfill that may reach it.

## Untried

- If a new job takes a deleted job's name and continues the same state, an erasure in the renamed job leaves the earlier savepoints to that new job. This was read, and the manual now says so.
- A job that 0.4.0 has imported, and this version then replaces, no longer keeps its earlier predecessors' savepoints from a shadow's erasure. This was read.
- A shared file system with other inode numbers per machine; the search for fingerprints in object storage.
- The dashboard in a browser; restarts while a moved task is blocked.
