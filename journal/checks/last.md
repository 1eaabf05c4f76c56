# The last fixes: skips on a mirror, lost logs and the upgrade

A model tested `b61756e5` on real processes for about 20 minutes, and found [last-1](../bugs/last-1-skip-of-equal-record.md). Each case ran once unless stated. Those with * had its fix.

| Fix | Run | Result |
|---|---|---|
| lowered-4 | `inputs/mirror_drops_pending_skip.py`, and `--control`* | Passed |
| | `operator/mirror_restore_with_pending_skip.py`: both remedies with `savepoint restore`, and a `skip` before the first worker | Passed |
| | `inputs/mirror_drops_skip_of_equal_record.py` | Wrong in 2 of 2 complete runs. It passed with the fix, as did `--control`*. |
| lowered-3, predecessors-1 | `inputs/mirror_backfill_of_expired_skip.py`: `--lacks-later-record`, `duplicate`, `partial`*, the default* and `--control`* | Passed |
| | `operator/mirror_drops_skip_of_expired_record.py`*: `rotate,plain,restore`, `base`, `prune` and `move` | Passed |
| | The same* with `rotate,plain,restore,base` | Exit code 1. That base is not portable, so the skip is not located, as the runbook says; the script expects an offset. |
| logs-1 | `state erase`, `cluster stop` and `savepoint create --stop` without `--job`, in the scenario of `core/commands_with_one_restored_job.py` | Refused; the other job kept running |
| logs-2 | `cluster show --wait` in that scenario | No verdict: it waited for 70 s, but a storage node and the job's only worker were down, and no control ran. |
| lowered-1 | Lookups right after an upgrade in place, after a record, and after one window | Incomplete, incomplete and complete, with the right counts. A key whose latest record is two days ahead is complete for that time, which is right. |
| predecessors-3 | `operator/erasure_of_pruned_savepoint.py` | Passed |
| sources-4 | `inputs/composite_sources.py`: `forgotten-history`* and `growing-history` | Passed |
| sources-5 | `inputs/bounded_topic_as_table.py --wrapped`: the default*, `--control` and `addition` | Passed. `static`* is refused, which is sources-1. |

| Changed test, only read | Verdict |
|---|---|
| `ReleasedFeatureDataIT` | As strict: it compares every line, and now the missed times too. Only the export's header shows when a resumed state becomes complete. |
| `PointReadBudgetTest`, `OutputBufferTest` | Stricter: the deadlock detector ignores a `join` with a timeout, and the thread must have ended. |

**Untried.**

- A pending skip whose fingerprint has no count, and a lagging mirror that has only an earlier equal record with the same timestamp. By the code, the skip moves to that record.
- `cluster start --restore --drop-skips` starts the workers at once, so the new skip can be too late.
- Lookups after an upgrade and before the first worker; `core/commands_beside_lost_job.py`; the controls of `duplicate`, `partial` and the operator's script.
